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
import io.faro.spark.shuffle.FaroShuffleHandle;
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
  private final LossRecovery lossRecovery;

  private FaroDriver(Application application, Durability durability, LossRecovery lossRecovery) {
    this.application = application;
    this.durability = durability;
    this.lossRecovery = lossRecovery;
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
    LossRecovery lossRecovery =
        new LossRecovery(client, (MapOutputTrackerMaster) env.mapOutputTracker());
    LossEndpoint.start(env.rpcEnv(), lossRecovery);
    return new FaroDriver(application, durability, lossRecovery);
  }

  public FaroShuffleHandle registerShuffle(int shuffleId, ShuffleDependency<?, ?, ?> dependency) {
    ShuffleSpec spec =
        ShuffleSpec.ofMapCount(
            shuffleId,
            dependency.partitioner().numPartitions(),
            dependency.rdd().getNumPartitions(),
            durability);
    FaroShuffleHandle handle = new FaroShuffleHandle(application.registerShuffle(spec), dependency);
    lossRecovery.addShuffle(handle);
    return handle;
  }

  /** Deletes what has been written so far. Spark SQL may compute the same shuffle again. */
  public void deleteShuffle(int shuffleId) {
    Option<SparkContext> context = SparkContext$.MODULE$.getActive();
    if (context.isDefined() && context.get().taskScheduler() instanceof TaskSchedulerImpl tasks) {
      lossRecovery.findShuffle(shuffleId).ifPresent(FaroShuffleHandle::clearRequiredDigests);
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
