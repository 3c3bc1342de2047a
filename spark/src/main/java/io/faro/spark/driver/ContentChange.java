package io.faro.spark.driver;

/**
 * A recomputation that has changed the records of a shuffle. The latest change in an RDD's lineage
 * identifies the version of that RDD's content.
 *
 * @param sequence increases with each change in the application
 * @param creationSite where the job's code has created the input of the shuffle
 */
record ContentChange(long sequence, int shuffleId, String creationSite) {
  /** The version of content whose lineage has never changed. */
  static final ContentChange NONE = new ContentChange(0, -1, "");

  static ContentChange selectLatest(ContentChange first, ContentChange second) {
    return first.sequence >= second.sequence ? first : second;
  }

  /** Returns the error of a job in which {@code consumer} has used the earlier records. */
  String describeConflict(String consumer, String remedy) {
    return ("Shuffle %d is nondeterministic: recomputed maps wrote other records than their lost"
            + " attempts, which %s. The result could miss or repeat records. %s, or checkpoint the"
            + " input of the shuffle (%s).")
        .formatted(shuffleId, consumer, remedy, creationSite);
  }
}
