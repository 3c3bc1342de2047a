"""The PySpark jobs of PySparkIT. Each argument is the directory of one gate."""

import random
import sys
import tempfile
import time
from fractions import Fraction
from pathlib import Path
from typing import Iterable, Iterator, TypeVar

from py4j.protocol import Py4JJavaError
from pyspark import RDD, SparkContext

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
    """Each attempt has other batches, and other orders of rows and of the elements of sets and dicts."""
    key_count = ID_COUNT // 8
    groups = (
        context.range(ID_COUNT, numSlices=2)
        .mapPartitions(reorder_randomly)
        .map(lambda id: (id % key_count, id))
        .aggregateByKey(
            ({}, set()),
            lambda group, id: ({**group[0], id: [Fraction(id, 3), id / 7]}, group[1] | {str(id)}),
            lambda left, right: ({**left[0], **right[0]}, left[1] | right[1]),
            numPartitions=6,
            # Most batches have no row for the last five partitions.
            partitionFunc=lambda key: 1 + key % 5 if key < 40 else 0,
        )
    )
    rows = wait_after_reading(groups, gate_directory).collect()
    assert sorted(id for _, group in rows for id in group[0]) == list(range(ID_COUNT))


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
        check_deterministic_job(spark_context, sys.argv[1])
        check_nondeterministic_job(spark_context, sys.argv[2])
