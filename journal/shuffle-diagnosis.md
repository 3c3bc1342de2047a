# Why was this shuffle slow?

**Problem.** A job that was refused for its quota and reran on the built-in shuffle showed only `push acknowledgements 9.3s` in `faro app show`. Fallbacks were in each driver's log.
After a restart of the coordinators, a long application showed 0.5 s of waits, and nothing said since when they counted.

## Who keeps the events

| Option | Verdict |
|---|---|
| The Raft log | Rejected on paper: a driver could write without limit, for figures that nothing depends on. |
| The leader adds up increments | Rejected on paper: a retried renewal counts twice, and an election loses everything. |
| **The driver keeps totals and the last 10 events** | Built. Each lease says how many events the leader has, and the driver sends its report while that is behind. A new leader so gets it again. The end carries it too, because a short job ends before its next renewal. |

The log belongs to the driver, not to one application, because the fallbacks of most interest happen while no application is registered.

The leader bounds what it receives itself. Ten reasons of 256 code points for each of 100,000 applications could take 1 GB, so only the 5,000 that reported last keep their reasons.

## Counting recomputations

Spark unregisters outputs too, so counting where the plugin does would miss a lost executor after a fallback. Instead each stage attempt compares the maps that have finished with those that have an output.
The plugin only supplies the reason. A requested deletion clears the finished maps, so running a cleaned query again does not count.

## One tab for two servlet APIs

`WebUIPage.render` takes a `javax` request in Spark 3.5 and a `jakarta` one in 4, and its `Seq` differs between Scala 2.12 and 2.13. One class declares both methods with the narrower return type, and the compiler adds the bridge.
The JVM never loads the parameter type of the method that is not called. Spark 3.5's `javax` classes come from the artifact `jakarta.servlet-api`, so the other package comes from Jetty's copy.

## What is kept in 0.3.0

The driver reports the reasons of its last 10 events, and only the 5,000 applications that reported last keep reasons. `faro app show` names the five shuffles and servers with the longest waits.
Bytes and waits start at `Counted since`, which an election resets, and a server's restart can lose its last report.
