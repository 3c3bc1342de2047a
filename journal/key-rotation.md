# Rotating the key under drivers that never end

**Problem.** An application kept its first token, so the manual told operators to wait until every earlier application had ended. A Thrift server never does.
After `faro key remove`, it retried the old token forever, and every shuffle fell back with "no coordinator has answered for 643 s".

## What proves the right to a new token

| Option | Verdict |
|---|---|
| The old token, in a lease renewal | Rejected on paper. Whoever has a leaked token renews it forever. |
| The old token and a current client credential | Rejected on paper. It needs a second proof in one call, and stops working when the old key is gone, which is the order after a leak. The driver would lose all its shuffles. |
| **The registration's request id and a current client credential** | Built. A retried registration already returned the token, and the log has only the digest of tenant and id. No executor sees the id. It also works after the removal. |

`renewed_application_id` keeps that request from creating an application when the first has ended. An application that was recovered from lost log entries has no digest, so it can only register again.

**A token has the key of the credential that asks for it.** It used to have the active key. So the holder of a leaked credential could register between `activate` and `remove`, and keep that application after the removal.
The rule also makes the trigger local: the driver compares two key ids, and the leader needs no signal.

## How executors get it

Handles carry the newest token, but a stage can run for hours with the handle that it started with, also on executors that join later.

| Option | Verdict |
|---|---|
| From the servers, with the old token | Rejected: a leaked token would renew itself. |
| Executors poll the driver | Rejected on paper: constant load for a rare event, and a new executor still starts with a refused token. |
| **Ask the driver after a refusal** | Built. The existing retries cover the gap. An operation fails for its credential only after the driver has answered without a newer token. |

A client's sessions are keyed by the first token, not the application id. Otherwise a forged handle could use, or replace, the token of another application in a shared client.

## What the Spark test found

The first run had no failed task, but three fallbacks with "no server is serving". The removal closes every server's heartbeat connection within a second, and a closed connection meant "not live" until the next heartbeat.
Replacing pooled connections at `activate` would leave a window when `remove` follows within seconds. Instead, a connection that ended for its key now says nothing, and only silence counts.
`KeyRotationTest.serversKeepServingWhileTheirConnectionsOfTheOldKeyEnd` fails without that.

## Limit

`faro app list` shows the driver's key. A Java engine that neither sets a `TokenSource` nor sends new handles has executors with the old one, which the list does not reveal.

## Details in 0.3.0

`faro app list` shows the new key up to 10 s after the driver has the new credential. A client other than the driver's applies the newest token that it has seen to all handles of that application, and forgets it after two idle minutes.
The driver of a `(recovered)` application whose token is refused registers again, and recomputes its shuffles.
