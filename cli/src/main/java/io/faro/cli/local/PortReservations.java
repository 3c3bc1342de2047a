package io.faro.cli.local;

import io.faro.core.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Loopback TCP ports that stay available while their node is down. They lie outside the ephemeral
 * range, so no outgoing connection takes one. Launchers exclude each other by binding the UDP port
 * of the same number, which the kernel releases when the launcher exits.
 */
public final class PortReservations implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 10_240;
  private static final int LAST_PORT = 65_535;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** Covers the defaults of Linux and macOS. */
  private static final String DEFAULT_EPHEMERAL_RANGE = "32768 65535";

  private final List<DatagramSocket> sockets = new ArrayList<>();
  private final int[] ports = listPorts(readEphemeralRange());
  private int nextIndex = ThreadLocalRandom.current().nextInt(ports.length);

  /** Reserves a free port. */
  public synchronized Address reserveAddress() throws IOException {
    for (int attempt = 0; attempt < ports.length; attempt++) {
      Address address = new Address(HOST, ports[nextIndex++ % ports.length]);
      if (tryReserve(address)) {
        return address;
      }
    }
    throw new IOException("no free port from " + ports[0] + " to " + ports[ports.length - 1]);
  }

  /** Returns the ports outside {@code ephemeralRange} ("first last"), or all if it leaves none. */
  static int[] listPorts(String ephemeralRange) {
    int[] bounds =
        Arrays.stream(ephemeralRange.trim().split("\\s+")).mapToInt(Integer::parseInt).toArray();
    int[] outsidePorts =
        IntStream.rangeClosed(FIRST_PORT, LAST_PORT)
            .filter(port -> port < bounds[0] || port > bounds[1])
            .toArray();
    return outsidePorts.length > 0
        ? outsidePorts
        : IntStream.rangeClosed(FIRST_PORT, LAST_PORT).toArray();
  }

  private static String readEphemeralRange() {
    try {
      // A sysctl file must be read in one call, which Files.readString does not do.
      return Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0);
    } catch (IOException e) {
      return DEFAULT_EPHEMERAL_RANGE;
    }
  }

  /** Reserves {@code address}, which an earlier run of the cluster has used. */
  synchronized void reserve(Address address) throws IOException {
    if (!tryReserve(address)) {
      throw new IOException("the cluster's address " + address + " is in use by another process");
    }
  }

  private boolean tryReserve(Address address) throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    DatagramSocket reservation = new DatagramSocket(null);
    try (ServerSocket probe = new ServerSocket()) {
      reservation.bind(socketAddress);
      probe.setReuseAddress(true);
      probe.bind(socketAddress);
      sockets.add(reservation);
      return true;
    } catch (BindException e) {
      reservation.close();
      return false;
    }
  }

  @Override
  public synchronized void close() {
    sockets.forEach(DatagramSocket::close);
  }
}
