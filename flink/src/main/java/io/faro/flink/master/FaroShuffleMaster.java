package io.faro.flink.master;

import io.faro.client.Application;
import io.faro.client.ApplicationInfo;
import io.faro.client.ClientOptions;
import io.faro.client.FaroClient;
import io.faro.client.FaroException;
import io.faro.core.config.Configuration;
import io.faro.core.config.ConfigurationException;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.ReloadingValue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.MemorySize;
import org.apache.flink.configuration.RpcOptions;
import org.apache.flink.runtime.io.network.partition.ResultPartitionID;
import org.apache.flink.runtime.shuffle.JobShuffleContext;
import org.apache.flink.runtime.shuffle.NettyShuffleMaster;
import org.apache.flink.runtime.shuffle.PartitionDescriptor;
import org.apache.flink.runtime.shuffle.ProducerDescriptor;
import org.apache.flink.runtime.shuffle.ShuffleDescriptor;
import org.apache.flink.runtime.shuffle.ShuffleMaster;
import org.apache.flink.runtime.shuffle.TaskInputsOutputsDescriptor;
import org.apache.flink.util.ExceptionUtils;
import org.apache.flink.util.IOUtils;
import org.apache.flink.util.concurrent.ExecutorThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JobManager's side of the plugin. Its jobs share one client and one credential. It takes no
 * snapshots, so a job runs again from its start after a failover. Thread-safe.
 */
public final class FaroShuffleMaster implements ShuffleMaster<ShuffleDescriptor> {
  private static final Logger LOG = LoggerFactory.getLogger(FaroShuffleMaster.class);

  /** Covers a restart of all coordinators, within the 30 s that Flink allows for a shutdown. */
  private static final int END_TIMEOUT_SECONDS = 25;

  private final org.apache.flink.configuration.Configuration settings;
  private final Configuration options;
  private final NettyShuffleMaster builtIn;
  private final Supplier<Credential> credential;
  private final FaroClient client;

  /** Below Flink's own timeout for a partition's registration, whose message names no cause. */
  private final Duration registrationTimeout;

  /** Each job runs one search at a time. */
  private final ExecutorService searchExecutor =
      Executors.newCachedThreadPool(new ExecutorThreadFactory("faro-loss-search"));

  private final Map<JobID, JobShuffles> jobsById = new ConcurrentHashMap<>();
  private final Map<UUID, JobShuffles> jobsByKey = new ConcurrentHashMap<>();
  private final Map<UUID, CompletableFuture<?>> pendingEnds = new ConcurrentHashMap<>();
  private volatile @Nullable MasterServer server;

  public FaroShuffleMaster(
      org.apache.flink.configuration.Configuration settings,
      Configuration options,
      NettyShuffleMaster builtIn) {
    this.settings = settings;
    this.options = options;
    this.builtIn = builtIn;
    this.registrationTimeout =
        settings.get(RpcOptions.ASK_TIMEOUT_DURATION).multipliedBy(9).dividedBy(10);
    this.credential = loadCredential(options.get(ClientOptions.CREDENTIAL_FILE));
    this.client = FaroClient.open(options);
  }

  private static Supplier<Credential> loadCredential(Path file) {
    try {
      return ReloadingValue.of(file, Credential::load);
    } catch (RuntimeException e) {
      throw new ConfigurationException(
          "Cannot load faro.credential-file (%s); create it with: faro credential create --role client"
              .formatted(e),
          e);
    }
  }

  @Override
  public void start() throws Exception {
    builtIn.start();
    server = new MasterServer(settings, options.get(MasterServer.PORT), this::findJob);
  }

  @Override
  public void registerJob(JobShuffleContext context) {
    synchronized (builtIn) {
      builtIn.registerJob(context);
    }
    JobShuffles job =
        new JobShuffles(
            JobContexts.bindToMainThread(context),
            Objects.requireNonNull(server).createJobAddress(),
            client,
            () -> registerApplication(context.getJobId()),
            options.get(ClientOptions.DURABILITY),
            searchExecutor);
    jobsByKey.put(job.getAddress().key(), job);
    jobsById.put(context.getJobId(), job);
  }

  private CompletableFuture<Application> registerApplication(JobID jobId) {
    return client.registerApplication(
        options.get(ClientOptions.COORDINATORS),
        credential,
        new ApplicationInfo(
            "flink",
            System.getProperty("user.name"),
            jobId.toString(),
            options.get(ClientOptions.DURABILITY)));
  }

  /** Flink also calls this when the job's master loses its leadership. */
  @Override
  public void unregisterJob(JobID jobId) {
    endJob(jobId);
    synchronized (builtIn) {
      builtIn.unregisterJob(jobId);
    }
  }

  private void endJob(JobID jobId) {
    JobShuffles job = jobsById.remove(jobId);
    if (job == null) {
      return;
    }
    UUID key = job.getAddress().key();
    jobsByKey.remove(key);
    CompletableFuture<?> end =
        job.end()
            .exceptionally(
                failure -> {
                  LOG.warn(
                      "Cannot end the Faro application of job {}; its data is deleted when its lease expires",
                      jobId,
                      failure);
                  return null;
                });
    pendingEnds.put(key, end);
    end.thenRun(() -> pendingEnds.remove(key));
  }

  @Override
  public CompletableFuture<ShuffleDescriptor> registerPartitionWithProducer(
      JobID jobId, PartitionDescriptor partition, ProducerDescriptor producer) {
    if (!FaroShuffleDescriptor.isStoredInFaro(partition.getPartitionType())) {
      return builtIn
          .registerPartitionWithProducer(jobId, partition, producer)
          .thenApply(descriptor -> descriptor);
    }
    JobShuffles job = jobsById.get(jobId);
    if (job == null) {
      return CompletableFuture.failedFuture(new FaroException("job " + jobId + " has ended"));
    }
    ResultPartitionID partitionId =
        new ResultPartitionID(partition.getPartitionId(), producer.getProducerExecutionId());
    return job.ensureRegistered()
        .orTimeout(registrationTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeFailure(failure)))
        .thenApply(ignored -> job.addAttempt(partition, partitionId));
  }

  private FaroException describeFailure(Throwable failure) {
    Throwable cause = ExceptionUtils.stripCompletionException(failure);
    return new FaroException(
        "Cannot register the job with Faro: %s. Check faro.coordinators (%s), faro.credential-file and faro.tls.trust-file."
            .formatted(
                cause instanceof TimeoutException
                    ? "no coordinator has accepted it in " + registrationTimeout.toMillis() + " ms"
                    : cause.getMessage(),
                options.get(ClientOptions.COORDINATORS)));
  }

  @Override
  public void releasePartitionExternally(ShuffleDescriptor descriptor) {
    if (descriptor instanceof FaroShuffleDescriptor attempt) {
      findJob(attempt.getJob().key()).ifPresent(job -> job.releaseAttempt(attempt));
    } else {
      builtIn.releasePartitionExternally(descriptor);
    }
  }

  @Override
  public MemorySize computeShuffleMemorySizeForTask(TaskInputsOutputsDescriptor task) {
    return builtIn.computeShuffleMemorySizeForTask(task);
  }

  private Optional<JobShuffles> findJob(UUID key) {
    return Optional.ofNullable(jobsByKey.get(key));
  }

  /** Waits for the ends of the applications, because the process may exit next. */
  @Override
  public void close() throws Exception {
    List.copyOf(jobsById.keySet()).forEach(this::endJob);
    CompletableFuture.allOf(pendingEnds.values().toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, END_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
    searchExecutor.shutdownNow();
    IOUtils.closeAll(server, client, builtIn);
  }
}
