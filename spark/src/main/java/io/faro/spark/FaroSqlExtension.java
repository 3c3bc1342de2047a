package io.faro.spark;

import io.faro.spark.driver.SessionRules;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSessionExtensions;
import scala.runtime.AbstractFunction1;
import scala.runtime.BoxedUnit;

/** The plugin adds this class to {@code spark.sql.extensions} if the digest is enabled. */
public final class FaroSqlExtension extends AbstractFunction1<SparkSessionExtensions, BoxedUnit> {
  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    // An application without Faro may have copied the settings of one with it.
    if (SparkEnv.get().shuffleManager() instanceof FaroShuffleManager manager) {
      manager.findDriver().ifPresent(driver -> SessionRules.injectRules(extensions, driver));
    }
    return BoxedUnit.UNIT;
  }
}
