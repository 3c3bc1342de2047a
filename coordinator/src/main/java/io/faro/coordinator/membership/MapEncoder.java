package io.faro.coordinator.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.transport.proto.ClusterMapRequest;
import io.faro.transport.proto.ClusterMapResponse;
import io.faro.transport.proto.MemberEntry;
import io.faro.transport.proto.MemberList;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Encodes the cluster map, whole or as a delta of the changes that this leader has made. */
public final class MapEncoder {
  private final ClusterState state;

  /**
   * The latest change of each member after {@link #minBaseVersion}, by its map version. Each is an
   * encoded list of one member, because Protobuf merges concatenated messages.
   */
  private final NavigableMap<Long, ByteString> changesByVersion = new TreeMap<>();

  private final Map<Integer, Long> changeVersionsByServerId = new HashMap<>();
  private long minBaseVersion;
  private ByteString wholeMap = ByteString.EMPTY;
  private long wholeMapVersion;

  MapEncoder(ClusterState state) {
    this.state = state;
    this.minBaseVersion = getVersion();
  }

  /** Records that the current map version added or changed {@code member}. */
  void recordChange(MemberEntry member) {
    Long previousVersion = changeVersionsByServerId.put(member.getServerId(), getVersion());
    if (previousVersion != null) {
      changesByVersion.remove(previousVersion);
    }
    changesByVersion.put(
        getVersion(), MemberList.newBuilder().addMembers(member).build().toByteString());
  }

  /** Records that no delta leads to the current map version, as after a removal. */
  void resetChanges() {
    minBaseVersion = getVersion();
    changesByVersion.clear();
    changeVersionsByServerId.clear();
  }

  public ClusterMapResponse getClusterMap(ClusterMapRequest request) {
    Checks.checkClusterId("the client", request.getClusterId(), state.getCluster().getClusterId());
    return ClusterMapResponse.newBuilder()
        .setMemberList(encodeUpdate(request.getKnownVersion(), false))
        .build();
  }

  /** Returns the value of a {@code member_list} field for a peer that has {@code knownVersion}. */
  public ByteString encodeUpdate(long knownVersion, boolean acceptsDelta) {
    long version = getVersion();
    if (knownVersion >= version) {
      return ByteString.EMPTY;
    }
    MemberList.Builder list =
        MemberList.newBuilder()
            .setVersion(version)
            .setFeatureLevel(state.getFeatureLevel().getNumber())
            .setRecoveryVersion(state.getCluster().getRecoveryMapVersion())
            .addAllFormerMembers(state.getCluster().getFormerMembersList());
    if (acceptsDelta && knownVersion > 0 && knownVersion >= minBaseVersion) {
      return concatenate(
          list.setBaseVersion(knownVersion).build().toByteString(),
          changesByVersion.tailMap(knownVersion, false).values());
    }
    if (wholeMapVersion != version) {
      state.getServers().forEach(server -> list.addMembers(toEntry(server)));
      wholeMap = list.build().toByteString();
      wholeMapVersion = version;
    }
    return wholeMap;
  }

  /** Returns the entry that peers get for {@code server}. */
  static MemberEntry toEntry(ServerRecord server) {
    return server.getMember().toBuilder()
        .setIpAddress(server.getRegistration().getIpAddress())
        .setObjectStoreHash(server.getRegistration().getObjectStoreHash())
        .build();
  }

  private static ByteString concatenate(ByteString header, Collection<ByteString> members) {
    // A stream would first count the members, which takes another pass over a TreeMap's view.
    int byteCount = header.size();
    for (ByteString member : members) {
      byteCount += member.size();
    }
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    header.copyTo(buffer);
    members.forEach(member -> member.copyTo(buffer));
    return UnsafeByteOperations.unsafeWrap(buffer.array());
  }

  private long getVersion() {
    return state.getCluster().getMapVersion();
  }
}
