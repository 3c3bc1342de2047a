# Cases that are easy to leave slow

## Read-ahead for very small partitions

Reading 50,000 partitions of 2 KB from disk took 1 ms each. A partition had one extent in each of about 64 runs, and
each extent was one direct read: 64% of the servers' CPU samples. `ReadAheadCache` reads such runs in windows.
