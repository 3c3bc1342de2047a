# A DataFrame kept the schema of lost records

**Found by** a developer (a model), while [searching PySpark](bug-spark-sort-of-empty-rdd.md) for methods that embed a result. After a loss, recomputed records had another field than the old ones.
`rdd.toDF()` returned a row of nulls instead, without an error (P129). `read.json` of a Dataset also accepted the new records.

**Cause.** Spark infers the schema with an ordinary job, and converts later records to it. Fields that the schema lacks are dropped.

**Fix.** In PySpark the inferring job is a plain `first`, and the CSV reader starts with a plain `take`. Marking those would fail the rerun of every `take`. So the plugin recognizes the RDD that converts the records instead:
by the name of PySpark's converter in its function, or by a function of `DataFrameReader`. A stage fails if such an RDD is in its lineage and depends on a changed shuffle.

**Tests.** `PySparkIT.failsDataFrameWhoseSchemaWasInferredFromLostRecords`, for `toDF`, JSON, CSV and XML, and `EmbeddedResultIT.failsJsonWhoseSchemaWasInferredFromOtherRecords`.

**Cost.** The RDD does not show when its schema was inferred, nor whether a reader was given one. So these DataFrames fail after any change, until the shuffle is created again.
Other jobs on the shuffle are accepted, as is `toDF` with a typed schema. Nothing is searched before a change.
