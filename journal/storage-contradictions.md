# Where the documents on storage contradicted each other

A model found three pairs of statements that disagreed, and another checked each on real processes.

| Subject | Observed | Decision |
|---|---|---|
| A directory of another cluster: refused start, exit code 3, or retries? | Beside one of its own, the server exits with 1. If all are foreign, or another server's, it logs the refusal and stays outside the cluster. That cluster's jobs ran on its other server, and the foreign blocks were intact afterwards. | The code stays; see below |
| Unmounted disks: refused start, or `missing`? | With one of two unmounted, it starts, lists that disk as `missing`, and readers get no loss error. With both, it exits with 1. All blocks were read after the mounts. | Both are true, of different cases. A refusal for one disk would let a dead SSD stop a server. |
| A flush that fails: exit, or wait? | With a peer, it exits with 0, and the blocks survived that peer's crash. Without one, it stayed up until the disk worked again. | It waits until either succeeds |

**Why a server with only foreign directories does not exit.** Nothing but its directories tells it its cluster. So it cannot distinguish foreign directories from a wrong
`coordinators` option, or from coordinators that were initialized again by mistake. In those cases an exit would make intact blocks unreadable for running jobs, which need
no coordinator. Exit code 3 would also end its supervisor. The statement "refuses to start" could only hold for directories that disagree with each other, and now says so.
