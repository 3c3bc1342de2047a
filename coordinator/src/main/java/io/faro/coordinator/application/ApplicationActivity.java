package io.faro.coordinator.application;

import com.google.protobuf.ByteString;
import io.faro.coordinator.proto.ApplicationRecord;
import io.faro.core.TenantTable;
import io.faro.transport.WaitSum;
import io.faro.transport.proto.ApplicationState;
import io.faro.transport.proto.ApplicationStatus;
import io.faro.transport.proto.ApplicationTotals;
import io.faro.transport.proto.RegisterApplicationRequest;
import io.faro.transport.proto.ShuffleEvents;
import io.faro.transport.proto.WaitTimes;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;

/** An application's record with its lease and usage, which are not replicated. */
final class ApplicationActivity {
  private static final int MAX_READ_REPORTS = 64;

  private record ReadReport(long remainingMillis, long receivedMillis) {}

  /** In ascending order of both fields: a report replaces earlier ones with more time left. */
  private final Deque<ReadReport> readReports = new ArrayDeque<>(1);

  private final WaitSum waitTimes = new WaitSum();

  /** Each row of an inventory needs it, and would miss the CPU cache for the record. */
  private final long id;

  private final long countedSinceEpochMillis;

  private ShuffleEvents events = ShuffleEvents.getDefaultInstance();
  private ApplicationRecord record;
  private Tenant tenant;
  private ApplicationState state = ApplicationState.APPLICATION_STATE_RUNNING;
  private long endEpochMillis;
  private long renewedMillis;

  /** On the leader's clock; 0 if this leader has not heard the driver. */
  private long driverContactMillis;

  /** From the driver's last renewal. */
  private long committedBytes;

  /** The cluster key of the driver's token; empty if this leader has not heard the driver. */
  private String keyId = "";

  private long storedBytes;
  private long peakStoredBytes;

  /** The part of {@link #storedBytes} whose servers may not have applied the latest deletions. */
  private long outdatedBytes;

  private long writtenBytes;
  private long readBytes;

  ApplicationActivity(
      ApplicationRecord record, Tenant tenant, long nowMillis, long nowEpochMillis) {
    this.countedSinceEpochMillis = nowEpochMillis;
    this.id = record.getApplicationId();
    this.record = record;
    this.tenant = tenant;
    this.renewedMillis = nowMillis;
  }

  long getId() {
    return id;
  }

  Tenant getTenant() {
    return tenant;
  }

  /** Returns the changed record. */
  ApplicationRecord setTenant(Tenant newTenant) {
    tenant = newTenant;
    record = record.toBuilder().setTenantId(tenant.getId()).build();
    return record;
  }

  RegisterApplicationRequest getRegistration() {
    return record.getRegistration();
  }

  /**
   * Returns the digest of the request id. Records that 0.2.0 or earlier wrote have the id itself.
   */
  ByteString getRequestDigest() {
    String requestId = getRegistration().getRequestId();
    return requestId.isEmpty()
        ? record.getRequestDigest()
        : computeDigest(record.getTenantId(), requestId);
  }

  /** The same request id of another tenant, which must not get the token, has another digest. */
  static ByteString computeDigest(long tenantId, String requestId) {
    String text =
        tenantId == TenantTable.DEFAULT_TENANT_ID ? requestId : tenantId + "\n" + requestId;
    try {
      return ByteString.copyFrom(
          MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  boolean isRunning() {
    return state == ApplicationState.APPLICATION_STATE_RUNNING;
  }

  void end(ApplicationState endState, long epochMillis) {
    state = endState;
    endEpochMillis = epochMillis;
  }

  void renewLease(long nowMillis) {
    renewedMillis = nowMillis;
  }

  void setDriverContactMillis(long nowMillis) {
    driverContactMillis = nowMillis;
  }

  void setKeyId(String newKeyId) {
    keyId = newKeyId;
  }

  long getDriverContactMillis() {
    return driverContactMillis;
  }

  long getRenewedMillis() {
    return renewedMillis;
  }

  /** Returns what the servers store, surplus copies and failed attempts included. */
  long getStoredBytes() {
    return isRunning() ? storedBytes : 0;
  }

  /** Returns the stored bytes of the servers whose reports are current. */
  long getConfirmedBytes() {
    return isRunning() ? storedBytes - outdatedBytes : 0;
  }

  /**
   * Returns what counts towards quotas: the committed bytes, which no fault changes. A driver may
   * report too few, so half of the stored bytes count too, which allows for each holder's surplus
   * copy.
   */
  long getUsageBytes() {
    return Math.max(isRunning() ? committedBytes : 0, getConfirmedBytes() / 2);
  }

  void setCommittedBytes(long byteCount) {
    committedBytes = byteCount;
  }

  void addTraffic(long writtenByteCount, long readByteCount) {
    writtenBytes += writtenByteCount;
    readBytes += readByteCount;
    tenant.addTraffic(writtenByteCount, readByteCount);
  }

  void addStoredBytes(long byteCount, boolean outdated) {
    outdatedBytes += outdated ? byteCount : 0;
    storedBytes += byteCount;
    peakStoredBytes = Math.max(peakStoredBytes, getStoredBytes());
  }

  void addWaitTimes(WaitTimes added, long nowMillis) {
    waitTimes.add(added);
    if (added.hasMinRemainingReadMillis()) {
      long remainingMillis = added.getMinRemainingReadMillis();
      readReports.removeIf(report -> report.remainingMillis() >= remainingMillis);
      if (readReports.size() == MAX_READ_REPORTS) {
        readReports.removeFirst();
      }
      readReports.add(new ReadReport(remainingMillis, nowMillis));
    }
  }

  /** Returns the least time left to a read in the reports since {@code oldestMillis}, if any. */
  long getMinRemainingReadMillis(long oldestMillis) {
    readReports.removeIf(report -> report.receivedMillis() < oldestMillis);
    return readReports.isEmpty() ? Long.MAX_VALUE : readReports.getFirst().remainingMillis();
  }

  WaitTimes getWaitTimes() {
    return waitTimes.toWaitTimes().clearMinRemainingReadMillis().build();
  }

  ShuffleEvents getEvents() {
    return events;
  }

  void setEvents(ShuffleEvents newEvents) {
    events = newEvents;
  }

  ApplicationTotals.Builder toTotals() {
    return ApplicationTotals.newBuilder()
        .setCountedSinceEpochMillis(countedSinceEpochMillis)
        .setWrittenBytes(writtenBytes)
        .setReadBytes(readBytes)
        .setWaitTimes(getWaitTimes().toBuilder().clearMillisByServerId())
        .setEventCount(events.getEventCount());
  }

  ApplicationStatus.Builder toStatus() {
    return ApplicationStatus.newBuilder()
        .setApplicationId(getId())
        .setName(getRegistration().getName())
        .setUser(getRegistration().getUser())
        .setExternalId(getRegistration().getExternalId())
        .setDiskDurability(getRegistration().getDiskDurability())
        .setTenant(tenant.getName())
        .setKeyId(keyId)
        .setCountedSinceEpochMillis(countedSinceEpochMillis)
        .setEvents(events.toBuilder().clearLatest())
        .setWrittenBytes(writtenBytes)
        .setReadBytes(readBytes)
        .setState(state)
        .setStartEpochMillis(record.getStartEpochMillis())
        .setEndEpochMillis(endEpochMillis)
        .setStoredBytes(getStoredBytes())
        .setPeakStoredBytes(peakStoredBytes)
        .setWaitTimes(getWaitTimes().toBuilder().clearMillisByShuffleId().clearMillisByServerId());
  }
}
