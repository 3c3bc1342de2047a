# Clients reconnect without a backoff, and that stays

A lead suspected a storm of reconnects, because a restarted server's handshakes had timed out in [a split storm](bug-split-storm.md).

The rate is bounded without a backoff. An application in a client has one link to each server, with one connection attempt at a time, and only while a request depends on that server.
A refused attempt is repeated after 250 ms. One that hangs is repeated after its timeout of 2.5 s, so a server that is too busy for handshakes gets a tenth of the rate.
`ReconnectRateTest` starts 100 reads and 100 writes in 10 s, and allows 40 and 4 connections. It passed without a change.

A longer interval would help only where the port is closed, and that costs the server nothing. It would delay each read that waits for a restart, and writers would send copies to spares
in the next wave, because they would still take the previous wave's server for down. The first connections of all clients still arrive together at a new process. Since the fix of the storm, their timeouts say nothing about other servers.
