package io.faro.spark.driver;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.Blocking;
import io.faro.client.ClientOptions;
import io.faro.client.FaroClient;
import io.faro.client.FaroException;
import io.faro.client.ShuffleSpec;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.config.Configuration;
import io.faro.spark.shuffle.DigestMode;
import io.faro.spark.shuffle.FaroShuffleHandle;
import io.faro.spark.shuffle.PluginOptions;
import io.faro.spark.shuffle.ReadDigest;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.ReloadingValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.python.PairwiseRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.TaskSchedulerImpl;
import org.apache.spark.util.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/** The Faro application of a Spark driver. Spark's map output tracker records the commits. */
public final class FaroDriver {
  private static final Logger LOG = LoggerFactory.getLogger(FaroDriver.class);
  private static final int END_TIMEOUT_SECONDS = 5;

  private final Application application;
  private final Durability durability;
  private final boolean digestEnabled;
  private final MapOutputTrackerMaster tracker;
  private final ShuffleRegistry shuffles = new ShuffleRegistry();

  private FaroDriver(
      Application application, Configuration options, MapOutputTrackerMaster tracker) {
    this.application = application;
    this.durability = options.get(ClientOptions.DURABILITY);
    this.digestEnabled = options.get(PluginOptions.DIGEST);
    this.tracker = tracker;
  }

  /** Registers the application and starts to accept loss reports. */
  public static FaroDriver start(FaroClient client, Configuration options, SparkEnv env)
      throws IOException {
    List<Address> coordinators = options.get(ClientOptions.COORDINATORS);
    Path credentialFile = options.get(ClientOptions.CREDENTIAL_FILE);
    Supplier<Credential> credential = ReloadingValue.of(credentialFile, Credential::load);
    Durability durability = options.get(ClientOptions.DURABILITY);
    ApplicationInfo info =
        new ApplicationInfo(
            env.conf().get("spark.app.name"),
            Utils.getCurrentUserName(),
            env.conf().getAppId(),
            durability);
    Application application;
    try {
      application = Blocking.await(client.registerApplication(coordinators, credential, info));
    } catch (FaroException e) {
      throw new FaroException(
          "Cannot register with Faro; check spark.faro.coordinators %s and spark.faro.credential-file %s: %s"
              .formatted(coordinators, credentialFile, e.getMessage()),
          e);
    }
    LOG.info("Registered as Faro application {}", application.getApplicationId());
    MapOutputTrackerMaster tracker = (MapOutputTrackerMaster) env.mapOutputTracker();
    FaroDriver driver = new FaroDriver(application, options, tracker);
    LossEndpoint.start(env.rpcEnv(), new LossRecovery(client, tracker, driver.shuffles));
    return driver;
  }

  public FaroShuffleHandle registerShuffle(
      int shuffleId, ShuffleDependency<Object, Object, Object> dependency) {
    ShuffleSpec spec =
        ShuffleSpec.ofMapCount(
            shuffleId,
            dependency.partitioner().numPartitions(),
            dependency.rdd().getNumPartitions(),
            durability);
    DriverShuffle shuffle =
        new DriverShuffle(shuffleId, dependency, tracker, application.registerShuffle(spec));
    shuffles.addShuffle(shuffle);
    SparkContext context = dependency.rdd().context();
    ReadConsistency consistency = new ReadConsistency(context.dagScheduler(), tracker, shuffles);
    ReadDigest readDigest = new ReadDigest(shuffleId, read -> consistency.checkRead(shuffle, read));
    context.register(readDigest);
    return new FaroShuffleHandle(dependency, selectDigestMode(dependency), readDigest, shuffle);
  }

  private DigestMode selectDigestMode(ShuffleDependency<?, ?, ?> dependency) {
    if (!digestEnabled) {
      return DigestMode.NONE;
    }
    RDD<?> rdd = dependency.rdd();
    return rdd instanceof PairwiseRDD ? DigestMode.PICKLED_ROWS : DigestMode.RECORDS;
  }

  /** Deletes what has been written so far. Spark SQL may compute the same shuffle again. */
  public void deleteShuffle(int shuffleId) {
    Option<SparkContext> context = SparkContext$.MODULE$.getActive();
    if (context.isDefined() && context.get().taskScheduler() instanceof TaskSchedulerImpl tasks) {
      shuffles.removeIfCollected(shuffleId);
      application.deleteShuffle(shuffleId, tasks.newTaskId());
    }
  }

  /** Ends the application, which deletes its data. */
  public void stop() {
    try {
      Blocking.await(application.end().copy().orTimeout(END_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } catch (IOException e) {
      LOG.warn("Cannot end the Faro application; its data is deleted when its lease expires", e);
    }
  }
}
