package io.faro.transport;

import com.google.protobuf.ByteString;
import io.faro.transport.proto.RenewLeaseResponse;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;

/**
 * The load of each server, from 0 to {@link #NOT_SERVING}, as a lease carries it.
 *
 * @param dense the value of {@code RenewLeaseResponse.server_loads}
 * @param sparse the value of {@code RenewLeaseResponse.sparse_server_loads}
 */
public record ServerLoads(ByteString dense, ByteString sparse) {
  public static final int NOT_SERVING = 255;
  private static final int ROW_BYTES = Integer.BYTES + 1;

  /** Encodes the loads of the ids below {@code denseLength}, which is at least 1, densely. */
  public static ServerLoads encode(SortedMap<Integer, Integer> loadsById, int denseLength) {
    byte[] dense = new byte[denseLength];
    Arrays.fill(dense, (byte) NOT_SERVING);
    ByteBuffer sparse = ByteBuffer.allocate(ROW_BYTES * loadsById.size());
    for (Map.Entry<Integer, Integer> entry : loadsById.entrySet()) {
      byte load = entry.getValue().byteValue();
      if (entry.getKey() < denseLength) {
        dense[entry.getKey()] = load;
      } else {
        sparse.putInt(entry.getKey()).put(load);
        dense[0] = (byte) Math.min(Byte.toUnsignedInt(dense[0]), entry.getValue());
      }
    }
    return new ServerLoads(ByteString.copyFrom(dense), ByteString.copyFrom(sparse.flip()));
  }

  public static ServerLoads of(RenewLeaseResponse lease) {
    return new ServerLoads(lease.getServerLoads(), lease.getSparseServerLoads());
  }

  /** Returns 0 for a server without a load. */
  public int getLoad(int serverId) {
    if (serverId < dense.size()) {
      return Byte.toUnsignedInt(dense.byteAt(serverId));
    }
    ByteBuffer rows = sparse.asReadOnlyByteBuffer().slice();
    int lowIndex = 0;
    int highIndex = rows.remaining() / ROW_BYTES - 1;
    while (lowIndex <= highIndex) {
      int index = (lowIndex + highIndex) >>> 1;
      int rowId = rows.getInt(index * ROW_BYTES);
      if (rowId == serverId) {
        return Byte.toUnsignedInt(rows.get(index * ROW_BYTES + Integer.BYTES));
      } else if (rowId < serverId) {
        lowIndex = index + 1;
      } else {
        highIndex = index - 1;
      }
    }
    return 0;
  }

  public boolean hasServingServer() {
    for (byte load : dense) {
      if (load != (byte) NOT_SERVING) {
        return true;
      }
    }
    return false;
  }
}
