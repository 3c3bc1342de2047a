# The hash of a pickle missed the state of functions

**Found by** a model that tried to accept Python classes that a task defines. A recomputed record that held a closure over a random number counted as unchanged, so one result combined two contents.

**Cause.** cloudpickle writes such code by value. It creates an empty function or class, calls a setter with that object and its state, and discards the result. The hash discarded the state with it.

**Fix.** The hash of a setter's call is added to the object that it fills, except for a class.

**What failed.** A class that a task defines has a random id, which fails a deterministic job (P130). Leaving out only the id would hide a class with a random attribute, so the attempt hashed the attributes instead.
It passed with dataclasses, abstract classes, enums and named tuples. But a class's attributes depend on what its worker has done before: Python adds `__slotnames__` when it first pickles an instance, and a job may add its own.
Two runs of one function in one process gave different hashes for a dataclass that contains another, on PySpark 3.5 and 4.1. That would fail jobs with the driver's classes, which are far more common,
and a pickle does not show where its class was defined. The attempt was undone, and `PySparkIT.acceptsClassesThatATaskDefines` is expected to fail.

**Test.** `check_values_with_code` of `PySparkIT`.

**Cost.** A function in a record counts as changed if its closure or the globals that it uses have changed. The reader does receive those values.
