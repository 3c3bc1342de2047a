# A second copy of the plugin aborted jobs

**Found by** an independent tester (a model), with `production/user-class-path-first`. With `spark.executor.userClassPathFirst=true` and the jar in `spark.jars` too, every map failed with a `ClassCastException`.

**Cause.** A task deserializes its handle with the class loader of the application's jars. The shuffle manager has the classes of the startup class path.

**What failed.** The first fix gave the second copy its own manager, and forwarded tasks to it. It passed on Spark 3.5. On Spark 4.3, the tasks of one job already had two class loaders after `addJar`, and each copy would keep its own threads and buffers.

**Fix.** The handle serializes everything that has a class of the plugin as one byte array. Whichever copy deserializes it passes those bytes to the manager's copy, and resolves to the result. The task's accumulator is in that array too.
Copies of different versions fail with an error that says so.

**Test.** `ExecutorSettingsIT.acceptsACopyOfThePluginAmongTheUserJars`.

**Cost.** One reflective call and a nested stream for each handle of a task. Not measured.
