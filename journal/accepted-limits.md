# Clients of 0.1.0, and the defaults of security

Two entries of the testers' list of bugs describe limits that the manual states. Both stay, by a model's decision. Neither was rerun.

## Clients of 0.1.0

Their code is released, so only the servers could change their behaviour.

| Limit | Why it stays |
|---|---|
| They ignore racks | Their copies still differ in server and upgrade domain, which is all that the brief and 0.1.0 promised. Checking each of their writes would keep repair pending, and block the upgrade that replaces them. |
| They do not report a copy on an unwatched server | A crash of that server within about a second of the write starts no repair. The other copy survives that crash, so it takes a second failure to lose the block. |
| They cannot tell apart two clusters that 0.1.0 initialized with one key | Their requests to both are identical, so a server could only refuse all of them, and fail running jobs in an upgrade. A key for each cluster, or a client of 0.2.0, removes the case. |

Upgrading the clients ends all three.

## Security

The brief asks for none of these, and [security.md](../docs/security.md#limits) states each. Changing one would be a feature.

| Limit | Why it stays |
|---|---|
| TLS is off by default | It needs certificates that only the operator can issue, and turning it on would cut off every running node and job. Every connection is authenticated, and nodes listen on loopback by default. |
| Credentials do not expire | An expiry would fail running jobs while no coordinator can renew it. A key rotation revokes them. |
| One credential can register several applications, each with its own quota | The quota protects against a runaway job. All `client` credentials of a key are equal, so there is no tenant identity to charge. Full disks refuse writes and lose nothing. |
