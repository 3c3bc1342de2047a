"""The PySpark jobs of PySparkIT. The arguments are the directories of three gates, or the name of one check."""

import collections
import dataclasses
import random
import sys
import tempfile
import time
from fractions import Fraction
from pathlib import Path
from typing import Callable, Iterable, Iterator, TypeVar

from py4j.protocol import Py4JJavaError
from pyspark import RDD, SparkContext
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


def lose_last_shuffle(context: SparkContext) -> None:
    spark_context = context._jsc.sc()
    spark_context.env().mapOutputTracker().unregisterAllMapAndMergeOutput(spark_context.newShuffleId() - 1)


def assert_fails_as_nondeterministic(action: Callable[[], object]) -> None:
    try:
        result = action()
    except Py4JJavaError as error:
        assert "is nondeterministic" in str(error), error
    else:
        raise AssertionError(f"the job has combined two contents without an error: {result!s:.500}")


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


def check_take_between_the_jobs_of_a_take(context: SparkContext) -> None:
    rows, lose_shuffle = create_growing_rows(context, 5)

    def run_job_and_another_take(*arguments: object) -> list:
        del context.runJob
        result = context.runJob(*arguments)
        lose_shuffle()
        assert_fails_as_nondeterministic(rows.first)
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
    assert_fails_as_nondeterministic(ids.collect)


if __name__ == "__main__":
    with SparkContext() as spark_context:
        if len(sys.argv) == 2:
            globals()[sys.argv[1]](spark_context)
            sys.exit()
        check_deterministic_job(spark_context, sys.argv[1])
        check_nondeterministic_job(spark_context, sys.argv[2])
        check_job_with_lists_and_sums(spark_context, sys.argv[3])
        check_values_with_code(spark_context)
        check_take_between_the_jobs_of_a_take(spark_context)
        # PySpark sets no call site while any other thread is in an action.
        with SCCallSiteSync(spark_context):
            check_take_sample(spark_context)
