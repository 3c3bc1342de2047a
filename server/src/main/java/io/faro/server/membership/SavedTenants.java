package io.faro.server.membership;

import io.faro.core.TenantTable;
import io.faro.core.runtime.Platform;
import io.faro.server.repair.KeyedFile;
import io.faro.storage.BlockStore;
import io.faro.storage.file.FileAccess;
import io.faro.transport.proto.ApplicationTenant;
import io.faro.transport.proto.HeartbeatResponse;
import io.faro.transport.proto.TenantFile;
import io.faro.transport.proto.TenantWeight;
import io.faro.transport.proto.TenantWeights;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Updates a {@link TenantTable} from heartbeat responses and saves it, so that the next process has
 * it without a coordinator. Confined to the control loop once it is loaded.
 *
 * <p>The file is a {@code KeyedFile} with a {@code TenantFile}, whose key is the server id. Only a
 * cluster with tenants has it.
 */
public final class SavedTenants {
  /** Applications start all the time, and their requests name their tenant anyway. */
  private static final Duration APPLICATION_SAVE_INTERVAL = Duration.ofSeconds(5);

  private final Platform platform;
  private final KeyedFile file;
  private final TenantTable table;
  private TenantWeights weights = TenantWeights.getDefaultInstance();
  private long savedWeightsHash;
  private Map<Long, Long> savedTenantIds;
  private long sequence;
  private long nextSaveNanos;
  private CompletableFuture<Boolean> lastSave = CompletableFuture.completedFuture(true);

  private SavedTenants(Platform platform, KeyedFile file, TenantTable table, TenantFile content) {
    this.platform = platform;
    this.file = file;
    this.table = table;
    setWeights(content.getWeights());
    addApplications(content.getApplicationsList());
    savedWeightsHash = weights.getHash();
    savedTenantIds = table.copyTenantIds();
    sequence = content.getSequence();
    nextSaveNanos = platform.getNanoTime();
  }

  /** Fills {@code table} from the data directories. */
  public static CompletableFuture<SavedTenants> load(
      Platform platform, FileAccess files, BlockStore store, TenantTable table) {
    KeyedFile file = new KeyedFile(platform, files, store, "tenants", /* sync= */ true);
    return file.load(
        store.getRecoveryResult().identity().serverId(),
        TenantFile::parseFrom,
        copies ->
            new SavedTenants(
                platform,
                file,
                table,
                copies
                    .max(Comparator.comparingLong(TenantFile::getSequence))
                    .orElse(TenantFile.getDefaultInstance())));
  }

  public TenantTable getTable() {
    return table;
  }

  public long getWeightsHash() {
    return weights.getHash();
  }

  public void update(int serverId, HeartbeatResponse response) {
    if (response.hasTenantWeights()) {
      setWeights(response.getTenantWeights());
    }
    addApplications(response.getApplicationTenantsList());
    boolean weightsChanged = weights.getHash() != savedWeightsHash;
    if (!lastSave.isDone() || (!weightsChanged && platform.getNanoTime() - nextSaveNanos < 0)) {
      return;
    }
    Map<Long, Long> tenantIds = table.copyTenantIds();
    if (weightsChanged || !tenantIds.equals(savedTenantIds) || !lastSave.join()) {
      save(serverId, tenantIds);
    }
  }

  private void save(int serverId, Map<Long, Long> tenantIds) {
    TenantFile.Builder content =
        TenantFile.newBuilder().setSequence(++sequence).setWeights(weights);
    new TreeMap<>(tenantIds)
        .forEach(
            (applicationId, tenantId) ->
                content.addApplications(
                    ApplicationTenant.newBuilder()
                        .setApplicationId(applicationId)
                        .setTenantId(tenantId)));
    savedWeightsHash = weights.getHash();
    savedTenantIds = tenantIds;
    nextSaveNanos = platform.getNanoTime() + APPLICATION_SAVE_INTERVAL.toNanos();
    lastSave = file.save(serverId, content.build()::toByteString).exceptionally(failure -> false);
  }

  private void setWeights(TenantWeights newWeights) {
    weights = newWeights;
    table.setWeights(
        weights.getWeightsList().stream()
            .collect(Collectors.toMap(TenantWeight::getTenantId, TenantWeight::getWeight)));
  }

  private void addApplications(List<ApplicationTenant> applications) {
    applications.forEach(row -> table.addApplication(row.getApplicationId(), row.getTenantId()));
  }
}
