package io.faro.cli.local;

import static java.util.Objects.requireNonNull;

import io.faro.cli.config.PropertiesFiles;
import io.faro.cli.supervisor.Supervisor;
import io.faro.core.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** A supervised server or coordinator of a {@link LocalCluster}. Thread-safe. */
public final class LocalNode {
  private final NodeDirectory directory;
  private final Supervisor supervisor;

  LocalNode(NodeDirectory directory, Supervisor supervisor) {
    this.directory = directory;
    this.supervisor = supervisor;
  }

  /** Returns a name such as {@code server-1}, which is also a server's name in the cluster. */
  public String getName() {
    return directory.getName();
  }

  /** Returns the address that the node listens on. It is the same after a restart. */
  public Address getAddress() {
    return Address.parse(requireNonNull(getOptions().get("listen-address")));
  }

  public Address getHttpAddress() {
    return Address.parse(requireNonNull(getOptions().get("http-address")));
  }

  public List<Path> getDataDirectories() {
    return directory.getDataDirectories(getOptions());
  }

  public Path getConfigurationFile() {
    return directory.getConfigurationFile();
  }

  /** Returns the file with the output of all of the node's processes. */
  public Path getLogFile() {
    return directory.getLogFile();
  }

  /** Changes an option in the configuration file, for the node's next start. */
  public synchronized void setOption(String key, String value) throws IOException {
    Map<String, String> options = getOptions();
    options.put(key, value);
    PropertiesFiles.write(getConfigurationFile(), options);
  }

  /** Returns the node's process, or nothing while it is down. */
  public Optional<Process> findProcess() {
    return supervisor.findProcess();
  }

  /** Returns the process that is to replace the node's, while both run. */
  public Optional<Process> findSuccessor() {
    return supervisor.findSuccessor();
  }

  /** Returns the pid of the node's process, or nothing while it is down. */
  public OptionalLong getPid() {
    return findProcess().stream().mapToLong(Process::pid).findFirst();
  }

  /** Returns the number of processes started so far. */
  public int getStartCount() {
    return supervisor.getStartCount();
  }

  /** Returns whether the node runs and has finished its start-up. */
  public boolean isReady() {
    return supervisor.isReady();
  }

  /** Keeps the node down after its next exit, until {@link #release}. It does not stop the node. */
  public void hold() {
    supervisor.hold();
  }

  /** Ends {@link #hold}. If the node is down, it starts without the rest of its restart delay. */
  public void release() {
    supervisor.release();
  }

  Supervisor getSupervisor() {
    return supervisor;
  }

  private Map<String, String> getOptions() {
    return PropertiesFiles.read(getConfigurationFile());
  }

  @Override
  public String toString() {
    return getName();
  }
}
