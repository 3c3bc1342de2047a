package io.faro.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.faro.core.Address;
import io.faro.core.Durability;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.MemberList;
import io.faro.transport.proto.MemberStatus;
import io.faro.transport.proto.Placement;

/** Converts between core types and messages. Invalid input throws IllegalArgumentException. */
public final class ProtoConversions {
  private ProtoConversions() {}

  public static Placement toProto(GroupPlacement placement) {
    return Placement.newBuilder()
        .setShuffleId(placement.shuffleId())
        .setStartPartition(placement.startPartition())
        .setEndPartition(placement.endPartition())
        .setSplitLevel(placement.splitLevel())
        .setSlot(placement.slot())
        .addAllPinnedServerIds(placement.pinnedServerIds())
        .setDiskDurability(placement.durability() == Durability.DISK)
        .build();
  }

  public static MemberStatus toProto(Member.Status status) {
    return switch (status) {
      case ACTIVE -> MemberStatus.MEMBER_STATUS_ACTIVE;
      case MAINTENANCE -> MemberStatus.MEMBER_STATUS_MAINTENANCE;
      case DEAD -> MemberStatus.MEMBER_STATUS_DEAD;
      case DECOMMISSIONING -> MemberStatus.MEMBER_STATUS_DECOMMISSIONING;
    };
  }

  public static GroupPlacement fromProto(Placement placement) {
    return new GroupPlacement(
        placement.getShuffleId(),
        placement.getStartPartition(),
        placement.getEndPartition(),
        placement.getSplitLevel(),
        placement.getSlot(),
        placement.getPinnedServerIdsList(),
        placement.getDiskDurability() ? Durability.DISK : Durability.REPLICATED);
  }

  /** A status from a later version counts as maintenance: avoided, but not repaired. */
  public static Member.Status fromProto(MemberStatus status) {
    return switch (status) {
      case MEMBER_STATUS_ACTIVE -> Member.Status.ACTIVE;
      case MEMBER_STATUS_MAINTENANCE, UNRECOGNIZED -> Member.Status.MAINTENANCE;
      case MEMBER_STATUS_DEAD -> Member.Status.DEAD;
      case MEMBER_STATUS_DECOMMISSIONING -> Member.Status.DECOMMISSIONING;
    };
  }

  /** Returns the value of a {@code member_list} field. */
  public static ByteString encodeClusterMap(ClusterMap clusterMap) {
    MemberList.Builder list = MemberList.newBuilder().setVersion(clusterMap.getVersion());
    for (Member member : clusterMap.getMembers()) {
      list.addMembers(
          MemberEntry.newBuilder()
              .setServerId(member.serverId())
              .setAddress(member.address().toString())
              .setDomain(member.domain())
              .setStatus(toProto(member.status()))
              .setRepairEpoch(member.repairEpoch()));
    }
    return list.build().toByteString();
  }

  /** Decodes a {@code member_list} field. Empty input gives a map of version 0. */
  public static ClusterMap decodeClusterMap(ByteString memberList) {
    try {
      MemberList list = MemberList.parseFrom(memberList);
      return new ClusterMap(
          list.getVersion(), list.getMembersList().stream().map(e -> toMember(e)).toList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("malformed cluster map: " + e.getMessage(), e);
    }
  }

  private static Member toMember(MemberEntry entry) {
    return new Member(
        entry.getServerId(),
        Address.parse(entry.getAddress()),
        entry.getDomain(),
        fromProto(entry.getStatus()),
        entry.getRepairEpoch());
  }
}
