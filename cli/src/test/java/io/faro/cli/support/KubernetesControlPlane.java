package io.faro.cli.support;

import static io.faro.cli.support.CommandResult.runProcess;
import static io.faro.cli.support.Waits.await;

import io.faro.cli.local.PortReservations;
import io.faro.core.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** An API server and a controller manager on loopback. No kubelet runs, so tests set pod states. */
public final class KubernetesControlPlane implements AutoCloseable {
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  public KubernetesControlPlane(Path directory) {
    this.directory = directory;
  }

  /** Skips the calling test if a program is missing. */
  public void start() throws Exception {
    Stream.of("etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "openssl")
        .forEach(Programs::findOrSkip);
    runCommand("openssl genrsa -out account.key 2048").assertSuccess();
    String token = UUID.randomUUID().toString();
    Files.writeString(directory.resolve("tokens.csv"), token + ",admin,1,system:masters\n");
    try (PortReservations ports = new PortReservations()) {
      Address etcd = ports.reserveAddress();
      Address apiServer = ports.reserveAddress();
      Files.writeString(
          directory.resolve("kubeconfig"),
          """
          apiVersion: v1
          kind: Config
          current-context: test
          clusters: [{name: test, cluster: {server: "https://%s", insecure-skip-tls-verify: true}}]
          users: [{name: test, user: {token: "%s"}}]
          contexts: [{name: test, context: {cluster: test, user: test}}]
          """
              .formatted(apiServer, token));
      startCommand(
          "etcd --unsafe-no-fsync --listen-client-urls=http://%s --advertise-client-urls=http://%<s --listen-peer-urls=http://%s"
              .formatted(etcd, ports.reserveAddress()));
      startCommand(
          String.join(
              " ",
              "kube-apiserver --etcd-servers=http://" + etcd,
              "--bind-address=127.0.0.1 --secure-port=" + apiServer.port(),
              "--advertise-address=127.0.0.1 --endpoint-reconciler-type=none",
              "--cert-dir=certificates --token-auth-file=tokens.csv --authorization-mode=RBAC",
              "--service-account-key-file=account.key --service-account-issuer=https://localhost",
              "--service-account-signing-key-file=account.key",
              "--disable-admission-plugins=ServiceAccount"));
      await().until(() -> runCommand("kubectl get --raw /readyz").exitCode() == 0);
    }
    startCommand(
        "kube-controller-manager --kubeconfig=kubeconfig --secure-port=0 --leader-elect=false"
            + " --controllers=statefulset,job,garbagecollector");
  }

  /** Runs the words of {@code commandLine} with this cluster's configuration. */
  public CommandResult runCommand(String commandLine) throws IOException, InterruptedException {
    return runProcess(directory, buildCommand(commandLine).toArray());
  }

  /** As {@link #runCommand}, in the background, with its output in {@link #readLog}. */
  public Process startCommand(String commandLine) throws IOException {
    Process process =
        new ProcessBuilder(buildCommand(commandLine))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(processes.size() + ".log").toFile())
            .start();
    processes.add(process);
    return process;
  }

  public String readLog(Process process) throws IOException {
    return Files.readString(directory.resolve(processes.indexOf(process) + ".log"));
  }

  @Override
  public void close() {
    for (Process process : processes) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private List<String> buildCommand(String commandLine) {
    return Stream.concat(
            Stream.of("env", "HOME=" + directory, "KUBECONFIG=" + directory.resolve("kubeconfig")),
            Stream.of(commandLine.split(" ")))
        .toList();
  }
}
