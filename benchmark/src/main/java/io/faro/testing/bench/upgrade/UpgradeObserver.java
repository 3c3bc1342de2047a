package io.faro.testing.bench.upgrade;

import io.faro.testing.bench.upgrade.UpgradeRecording.Fleet;
import io.faro.testing.bench.upgrade.UpgradeRecording.Interval;
import io.faro.testing.harness.BenchCluster;
import io.faro.testing.harness.FleetSample;
import io.faro.testing.harness.FleetSampler;
import io.faro.testing.harness.ShuffleService;
import io.faro.transport.proto.ClusterStatus;
import io.faro.transport.proto.UpgradeState;
import io.faro.transport.proto.UpgradeStatus;
import io.faro.transport.proto.UpgradeWave;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the fleet's state and the waves of the upgrades that start during a run. Thread-safe. */
final class UpgradeObserver {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeObserver.class);

  private final ShuffleService service;
  private final boolean samplesFleet;
  private final long earlierUpgradeId;
  private final FleetSampler sampler = new FleetSampler();
  private final List<FleetSample> samples = new ArrayList<>();
  private final Map<Long, UpgradeWave> wavesByStart = new TreeMap<>();
  private UpgradeStatus upgrade = UpgradeStatus.getDefaultInstance();

  /** Without {@code samplesFleet}, it only requests the upgrade's status, which is much smaller. */
  UpgradeObserver(ShuffleService service, boolean samplesFleet) {
    this.service = service;
    this.samplesFleet = samplesFleet;
    this.earlierUpgradeId =
        service instanceof BenchCluster cluster
            ? cluster.getAdminClient().getUpgrade().getUpgradeId()
            : 0;
  }

  /** Requests the current state. A failure leaves a gap, as during a coordinator failover. */
  void pollCluster() {
    if (!(service instanceof BenchCluster cluster)) {
      return;
    }
    try {
      if (samplesFleet) {
        ClusterStatus status = cluster.getStatus();
        recordSample(sampler.takeSample(status));
        recordUpgrade(status.getUpgrade());
      } else {
        recordUpgrade(cluster.getAdminClient().getUpgrade());
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot get the cluster status: {}", e.toString());
    }
  }

  /** Returns whether an upgrade has started and has completed or paused. */
  synchronized boolean hasUpgradeEnded() {
    return upgrade.getState() != UpgradeState.UPGRADE_STATE_NONE
        && upgrade.getState() != UpgradeState.UPGRADE_STATE_RUNNING
        && wavesByStart.values().stream().allMatch(wave -> wave.getEndEpochMillis() > 0);
  }

  /** Returns why the last upgrade has not ended as planned, or null if it has. */
  synchronized @Nullable String findFailure() {
    if (upgrade.getFailed()) {
      return upgrade.getPauseReason();
    }
    return hasUpgradeEnded() ? null : upgrade.getState() + " " + upgrade.getWaitingReason();
  }

  synchronized double getMeanDirtyFraction() {
    return samples.isEmpty() ? 0 : samples.get(samples.size() - 1).meanDirtyFraction();
  }

  synchronized Fleet toFleet(
      Interval interval,
      @Nullable String failure,
      Duration restartDelay,
      @Nullable Interval fault) {
    List<Interval> waves = new ArrayList<>();
    for (UpgradeWave wave : wavesByStart.values()) {
      long end =
          wave.getEndEpochMillis() > 0 ? wave.getEndEpochMillis() : interval.endEpochMillis();
      waves.add(new Interval(wave.getStartEpochMillis(), end));
    }
    int serverCount = wavesByStart.values().stream().mapToInt(UpgradeWave::getServerIdsCount).sum();
    return new Fleet(
        interval,
        failure,
        restartDelay.toMillis() / 1000.0,
        serverCount,
        waves,
        List.copyOf(samples),
        fault);
  }

  private synchronized void recordSample(FleetSample sample) {
    samples.add(sample);
  }

  private synchronized void recordUpgrade(UpgradeStatus status) {
    if (status.getUpgradeId() == earlierUpgradeId) {
      return;
    }
    upgrade = status;
    for (UpgradeWave wave : status.getWavesList()) {
      if (wavesByStart.put(wave.getStartEpochMillis(), wave) == null) {
        LOG.info("Wave {} restarts servers {}", wavesByStart.size(), wave.getServerIdsList());
      }
    }
  }
}
