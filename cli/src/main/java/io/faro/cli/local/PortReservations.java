package io.faro.cli.local;

import io.faro.core.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Loopback TCP ports that stay available while their node is down. They lie below the ephemeral
 * range, so no outgoing connection takes one. Launchers exclude each other by binding the UDP port
 * of the same number, which the kernel releases when the launcher exits.
 */
public final class PortReservations implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 10_240;
  private static final int PORT_COUNT = 32_768 - FIRST_PORT;

  private final List<DatagramSocket> sockets = new ArrayList<>();
  private int nextOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);

  /** Reserves a free port. */
  public synchronized Address reserveAddress() throws IOException {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      Address address = new Address(HOST, FIRST_PORT + nextOffset++ % PORT_COUNT);
      if (tryReserve(address)) {
        return address;
      }
    }
    throw new IOException("no free port from " + FIRST_PORT + " to " + (FIRST_PORT + PORT_COUNT));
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
