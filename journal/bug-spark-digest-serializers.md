# The digest broke valid serializers, and saw changes in equal records

**Found by** independent testers (models).

**Symptoms.** Without any fault, jobs failed with Kryo without its automatic reset, with a serializer that distinguishes keys from values, and with a value whose
serialization consumes its source. After a loss, records with a `HashMap` of enum keys failed a deterministic job.

**Cause.** For a serializer that is not relocatable, the digest serialized each object a second time and hashed those bytes.

**Fix.** Each record is serialized once. `JavaStreamHasher` parses Java's stream as it is written, replaces back references by the hashes of their targets, and
ignores the order of hash tables. It is incremental, so a record of any size needs no buffer. For other such serializers, and after a `writeObject` that violates the
grammar, a record's hash covers its whole stream so far; that can report a false change, but misses none.

**Rejected.** Hashing objects by reflection misses state in transient fields. A stream for each record would repeat every class descriptor and shared object.

**Tests.** `ContentDigestTest`, `BuiltInParityIT` and `LineageRollbackIT.acceptsHashTablesInAnotherOrder`. Under Kryo, such a table still counts as changed.

**Cost.** Thread CPU in ns to serialize and hash one record with a `Long` key; the range of three alternating runs on a busy machine:

| Value | No digest | Before | Now |
|---|---|---|---|
| A string | 316 to 343 | 358 to 513 | 969 to 1,170 |
| A record of three fields | 565 to 960 | 891 to 1,294 | 1,034 to 1,185 |
| A `HashMap` of 20 integers | 7,318 to 15,981 | 14,144 to 22,035 | 16,085 to 17,780 |
