"""The PySpark jobs of PySparkIT. The arguments are the directories of three gates, or the name of one check."""

import collections
import dataclasses
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from pathlib import Path
from typing import Callable, Iterable, Iterator, TypeVar

from py4j.protocol import Py4JJavaError
from pyspark import RDD, SparkContext
from pyspark.sql import SparkSession
from pyspark.traceback_utils import SCCallSiteSync

T = TypeVar("T")
ID_COUNT = 20_000


def wait_after_reading(rdd: "RDD[T]", gate_directory: str) -> "RDD[T]":
    """Makes each task read its input, and then wait until the test has erased the servers."""

    def pass_gate(rows: Iterable[T]) -> Iterator[T]:
        row_list = list(rows)
        tempfile.mkdtemp(dir=gate_directory)
        while not Path(gate_directory, "open").exists():
            time.sleep(0.01)
        return iter(row_list)

    return rdd.mapPartitions(pass_gate)


def reorder_randomly(rows: Iterable[T]) -> list[T]:
    row_list = list(rows)
    random.SystemRandom().shuffle(row_list)
    return row_list


def check_deterministic_job(context: SparkContext, gate_directory: str) -> None:
    """Each attempt has other batches, and other orders of rows and of the elements of sets."""
    key_count = ID_COUNT // 8
    groups = (
        context.range(ID_COUNT, numSlices=2)
        .mapPartitions(reorder_randomly)
        .map(lambda id: (id % key_count, id))
        .aggregateByKey(
            set(),
            lambda group, id: group | {(id, Fraction(id, 3), id / 7)},
            set.union,
            numPartitions=6,
            # Most batches have no row for the last five partitions.
            partitionFunc=lambda key: 1 + key % 5 if key < 40 else 0,
        )
    )
    rows = wait_after_reading(groups, gate_directory).collect()
    assert sorted(id for _, group in rows for id, _, _ in group) == list(range(ID_COUNT))


def check_job_with_lists_and_sums(context: SparkContext, gate_directory: str) -> None:
    """The second shuffle's lists, dicts and float sums depend on the order in which the first is read."""
    totals = (
        context.range(ID_COUNT, numSlices=4)
        .map(lambda id: (id % 97, id))
        .groupByKey(2)
        .map(lambda group: (group[0] % 8, (list(group[1]), sum(1 / (id + 1) for id in group[1]))))
        .mapValues(lambda total: (*total, {str(id): id for id in total[0]}))
        .reduceByKey(lambda left, right: (left[0] + right[0], left[1] + right[1], {**left[2], **right[2]}), 4)
    )
    rows = wait_after_reading(totals, gate_directory).collect()
    assert sorted(id for _, total in rows for id in total[0]) == list(range(ID_COUNT))
    assert all(list(total[2].values()) == total[0] for _, total in rows)


def create_random_ids(context: SparkContext) -> "RDD[tuple[float, int]]":
    return context.range(ID_COUNT, numSlices=2).map(lambda id: (random.SystemRandom().random(), id)).partitionBy(3)


def lose_last_shuffle(context: SparkContext) -> None:
    spark_context = context._jsc.sc()
    spark_context.env().mapOutputTracker().unregisterAllMapAndMergeOutput(spark_context.newShuffleId() - 1)


def check_take(context: SparkContext) -> None:
    """The shuffle is lost between the first and the second job of one take."""
    ids = create_random_ids(context)
    context.runJob(ids, list, [0])
    lose_last_shuffle(context)
    try:
        context.runJob(ids, list, [1, 2])
        raise AssertionError("the second job has read other records without an error")
    except Py4JJavaError as error:
        assert "is nondeterministic" in str(error), error
    assert sorted(id for _, id in ids.take(ID_COUNT + 1)) == list(range(ID_COUNT))


def check_zip_with_index(context: SparkContext, closure_bytes: int = 0) -> None:
    """Another job recomputes the shuffle before the first job on the indexed RDD."""
    ids = create_random_ids(context)
    padding = bytes(closure_bytes)
    indexed = ids.map(lambda row: (row, len(padding))).zipWithIndex()
    lose_last_shuffle(context)
    assert_fails_as_nondeterministic(ids.count)
    try:
        distinct_count = len(set(indexed.values().collect()))
        raise AssertionError(f"the job returned {distinct_count} of {ID_COUNT} indexes without an error")
    except Py4JJavaError as error:
        assert "is nondeterministic" in str(error), error

    # Nothing has read the lost records of this shuffle.
    ids = create_random_ids(context)
    ids.count()
    lose_last_shuffle(context)
    assert sorted(ids.zipWithIndex().values().collect()) == list(range(ID_COUNT))


def assert_fails_as_nondeterministic(action: Callable[[], object]) -> None:
    try:
        result = action()
    except Py4JJavaError as error:
        assert "is nondeterministic" in str(error), error
    else:
        raise AssertionError(f"the job has combined two contents without an error: {result!s:.500}")


def check_large_function(context: SparkContext) -> None:
    """PySpark broadcasts this function, which embeds no result."""
    ids = create_random_ids(context)
    padding = bytes(2 << 20)
    padded = ids.map(lambda row: (row, len(padding)))
    padded.count()
    lose_last_shuffle(context)
    assert sorted(padded.zipWithIndex().values().collect()) == list(range(ID_COUNT))


def check_sliding(context: SparkContext) -> None:
    """MLlib's sliding window collects the first elements of each partition with its partitions."""
    ids = create_random_ids(context)._to_java_object_rdd()
    windows = context._jvm.org.apache.spark.mllib.rdd.SlidingRDD(ids.rdd(), 2, 1, ids.classTag())
    windows.getNumPartitions()
    lose_last_shuffle(context)
    assert_fails_as_nondeterministic(windows.count)


def check_recomputed_rows(context: SparkContext, create_value: Callable[[int], object], is_changed: bool) -> None:
    """The shuffle is lost between two jobs of one take."""
    rows = context.range(30, numSlices=2).map(lambda id: (id, create_value(id))).partitionBy(3).keys()
    context.runJob(rows, list, [0])
    lose_last_shuffle(context)
    if is_changed:
        assert_fails_as_nondeterministic(lambda: context.runJob(rows, list, [1, 2]))
    else:
        assert len(context.runJob(rows, list, [1, 2])) == 20


@dataclasses.dataclass
class Item:
    id: int


@dataclasses.dataclass
class Order:
    """Its pickle includes the class Item, which gains an attribute when a worker first pickles an Item."""

    item: Item


def check_values_with_code(context: SparkContext) -> None:
    """cloudpickle writes these classes and functions by value."""

    def create_function(id: int) -> object:
        return collections.defaultdict(lambda: Order(Item(id)))

    def create_random_function(id: int) -> object:
        offset = random.SystemRandom().random()
        return lambda: id + offset

    def create_random_instance(id: int) -> object:
        return type("Sample", (), {"offset": random.SystemRandom().random()})()

    check_recomputed_rows(context, lambda id: Order(Item(id)), is_changed=False)
    check_recomputed_rows(context, create_function, is_changed=False)
    check_recomputed_rows(context, create_random_function, is_changed=True)
    check_recomputed_rows(context, create_random_instance, is_changed=True)


def check_class_of_a_task(context: SparkContext) -> None:
    check_recomputed_rows(context, lambda id: collections.namedtuple("Point", "x y")(id, id), is_changed=False)


def create_growing_rows(context: SparkContext, initial_count: int) -> "tuple[RDD[tuple[int, int]], Callable[[], None]]":
    """Returns a shuffle of initial_count rows, and a function that loses it, after which it has 20."""
    marker = Path(tempfile.mkdtemp(dir="."), "recomputing").absolute()
    ids = context.range(20, numSlices=2).filter(lambda id: id < initial_count or marker.exists())
    rows = ids.map(lambda id: (id, id)).partitionBy(2)
    spark_context = context._jsc.sc()
    shuffle_id = spark_context.newShuffleId() + 1
    # This registers the shuffle.
    context.runJob(rows, list)

    def lose_shuffle() -> None:
        marker.touch()
        spark_context.env().mapOutputTracker().unregisterAllMapAndMergeOutput(shuffle_id)

    return rows, lose_shuffle


def check_sort_of_empty_rdd(context: SparkContext) -> None:
    def check_sort(sort: Callable[[RDD], RDD], initial_count: int = 5) -> None:
        rows, lose_shuffle = create_growing_rows(context, initial_count)
        descending = sort(rows.filter(lambda row: row[0] >= initial_count))
        lose_shuffle()
        assert_fails_as_nondeterministic(descending.collect)

    check_sort(lambda rows: rows.sortByKey(False, 2))
    check_sort(lambda rows: rows.sortByKey(False, 2), initial_count=0)
    check_sort(lambda rows: rows.sortBy(lambda row: row[1], False, 2))
    # Another thread's action leaves the call site of this thread's earlier count in place.
    with SCCallSiteSync(context):
        context._jsc.setCallSite("count at example.py:1")
        check_sort(lambda rows: rows.sortByKey(False, 2))

    # Neither a positive count, here with an empty partition, nor that of foreach is embedded.
    rows, lose_shuffle = create_growing_rows(context, 1)
    descending = rows.sortByKey(False, 2)
    rows.foreach(lambda row: None)
    rows.foreachPartition(lambda rows: None)
    for copy_count in (1 << 8, 1 << 16):
        assert rows.flatMap(lambda row: range(copy_count)).count() == copy_count
    lose_shuffle()
    assert descending.keys().collect() == list(range(19, -1, -1))


def check_inferred_schema(context: SparkContext) -> None:
    """The old records lack the field or the type of the new ones."""
    session = SparkSession(context)

    def select_last_id(rows: RDD) -> RDD:
        return rows.keys().coalesce(1).mapPartitions(lambda ids: [max(ids)])

    frame_factories = [
        lambda ids: ids.map(lambda id: {f"column{id}": id}).toDF(),
        lambda ids: ids.map(lambda id: {f"column{id}": id}).toDF(sampleRatio=1.0),
        lambda ids: session.read.json(ids.map(lambda id: f'{{"column{id}": {id}}}')),
        lambda ids: session.read.csv(ids.map(lambda id: "," * id + str(id))),
    ]
    if not context.version.startswith("3."):
        frame_factories.append(lambda ids: session.read.xml(ids.map(lambda id: f"<ROW><c{id}>1</c{id}></ROW>")))
    for create_frame in frame_factories:
        rows, lose_shuffle = create_growing_rows(context, 5)
        frame = create_frame(select_last_id(rows))
        lose_shuffle()
        assert_fails_as_nondeterministic(frame.collect)
        assert select_last_id(rows).map(lambda id: (id,)).toDF("id long").collect() == [(19,)]


def check_take_under_another_call_site(context: SparkContext) -> None:
    """A stream's thread has such a call site. The shuffle is lost after the first job of one take."""
    rows, lose_shuffle = create_growing_rows(context, 5)
    # partitionBy clears the call site, so this must follow it.
    context._jsc.setCallSite("start at example.py:1")
    # This take ends after one partition, and must not fail later ones as an unfinished iterator would.
    rows.first()
    assert_take_fails_after_loss(context, rows, lose_shuffle)


def check_take_after_lookup(context: SparkContext) -> None:
    """A lookup or job of the last partition is not the first job of a descending sequence."""
    rows, lose_shuffle = create_growing_rows(context, 5)
    # lookup hashes its key in the driver, and requires the variable that spark-submit sets.
    os.environ["PYTHONHASHSEED"] = "0"
    assert rows.lookup(1) == [1]
    assert sorted(context.runJob(rows, list, [1])) == [(1, 1), (3, 3)]
    assert_take_fails_after_loss(context, rows, lose_shuffle)

    rows, lose_shuffle = create_growing_rows(context, 5)
    assert_take_fails_after_loss(context, IndexedRDD.lookup(rows), lose_shuffle)


class IndexedRDD:
    """The qualified name of its lambda ends with that of the lambda in PySpark's lookup."""

    @staticmethod
    def lookup(rows: RDD) -> RDD:
        return rows.filter(lambda row: row[0] >= 0)


def assert_take_fails_after_loss(context: SparkContext, rows: RDD, lose_shuffle: Callable[[], None]) -> None:
    """Calls lose_shuffle after the first job of one take."""

    def run_job_and_lose_shuffle(*arguments: object) -> list:
        del context.runJob
        result = context.runJob(*arguments)
        lose_shuffle()
        return result

    context.runJob = run_job_and_lose_shuffle
    assert_fails_as_nondeterministic(lambda: rows.take(21))
    assert sorted(rows.keys().take(21)) == list(range(20))


def check_concurrent_take(context: SparkContext) -> None:
    """Another take recomputes the shuffle while the first job of one take has read its input."""
    rows, lose_shuffle = create_growing_rows(context, 5)
    gate_directory = Path(tempfile.mkdtemp(dir=".")).absolute()
    with ThreadPoolExecutor(1) as executor:
        take = executor.submit(wait_after_reading(rows, str(gate_directory)).take, 21)
        try:
            while not any(gate_directory.iterdir()) and not take.done():
                time.sleep(0.01)
            lose_shuffle()
            rows.first()
        finally:
            (gate_directory / "open").touch()
        assert_fails_as_nondeterministic(take.result)
    assert sorted(rows.keys().take(21)) == list(range(20))


def check_take_between_the_jobs_of_a_take(context: SparkContext) -> None:
    rows, lose_shuffle = create_growing_rows(context, 5)

    def run_job_and_another_take(*arguments: object) -> list:
        del context.runJob
        result = context.runJob(*arguments)
        lose_shuffle()
        rows.first()
        return result

    context.runJob = run_job_and_another_take
    assert_fails_as_nondeterministic(lambda: rows.take(21))


def check_take_sample(context: SparkContext) -> None:
    """The shuffle is lost between the count and the collect of one takeSample."""
    rows, lose_shuffle = create_growing_rows(context, 5)

    def count_and_lose_shuffle() -> int:
        row_count = RDD.count(rows)
        lose_shuffle()
        return row_count

    rows.count = count_and_lose_shuffle
    assert_fails_as_nondeterministic(lambda: rows.takeSample(False, 10))


def check_take_sample_without_call_site(context: SparkContext) -> None:
    with SCCallSiteSync(context):
        check_take_sample(context)


def check_transpose(context: SparkContext) -> None:
    if context.version.startswith("3."):
        print("only Spark 4 has transpose")
        return
    session = SparkSession(context)
    # Spark removes the sort of one row. It takes more rows with a top-k sort, or from a full sort.
    for query, top_k_threshold in (
        ("SELECT 'maximum', max(id) FROM ids", 1000),
        ("SELECT key % 2, max(id) FROM ids GROUP BY 1", 1000),
        ("SELECT key % 2, max(id) FROM ids GROUP BY 1", 10),
    ):
        session.conf.set("spark.sql.execution.topKSortFallbackThreshold", top_k_threshold)
        ids, lose_shuffle = create_growing_rows(context, 5)
        rows = session.createDataFrame(ids, "key long, id long")
        rows.createOrReplaceTempView("ids")
        maximums = session.sql(query).transpose()
        lose_shuffle()
        assert_fails_as_nondeterministic(rows.crossJoin(maximums).collect)


def check_nondeterministic_job(context: SparkContext, gate_directory: str) -> None:
    """Each partition gets a fixed number of rows, which differ only in bytes and floats."""
    ids = (
        context.range(ID_COUNT, numSlices=2)
        .mapPartitions(lambda ids: enumerate(reorder_randomly(ids)))
        .map(lambda row: (row[0] % 3, (str(row[1]).encode(), row[1] / 7)))
        .partitionBy(3)
        .map(lambda row: int(row[1][0]))
    )
    try:
        distinct_count = len(set(wait_after_reading(ids, gate_directory).collect()))
        raise AssertionError(f"the job returned {distinct_count} of {ID_COUNT} ids without an error")
    except Py4JJavaError as error:
        assert "is nondeterministic" in str(error), error
    assert sorted(ids.collect()) == list(range(ID_COUNT))


if __name__ == "__main__":
    with SparkContext() as spark_context:
        if len(sys.argv) == 2:
            globals()[sys.argv[1]](spark_context)
            sys.exit()
        check_deterministic_job(spark_context, sys.argv[1])
        check_nondeterministic_job(spark_context, sys.argv[2])
        check_job_with_lists_and_sums(spark_context, sys.argv[3])
        check_take(spark_context)
        check_large_function(spark_context)
        check_sliding(spark_context)
        check_values_with_code(spark_context)
        check_zip_with_index(spark_context)
        # PySpark sets no call site while any other thread is in an action.
        with SCCallSiteSync(spark_context):
            check_zip_with_index(spark_context)
            # PySpark broadcasts a function above 1 MiB.
            check_zip_with_index(spark_context, closure_bytes=2 << 20)
