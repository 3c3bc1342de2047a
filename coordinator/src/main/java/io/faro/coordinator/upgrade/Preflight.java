package io.faro.coordinator.upgrade;

import io.faro.coordinator.membership.GroupAdministration;
import io.faro.coordinator.membership.Membership;
import io.faro.coordinator.state.Checks;
import io.faro.coordinator.state.ClusterState;
import io.faro.coordinator.state.CoordinatorGroup;
import io.faro.coordinator.state.LeaderClock;
import io.faro.core.Address;
import io.faro.transport.proto.CheckVersionRequest;
import io.faro.transport.proto.Empty;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.StepState;
import io.faro.transport.proto.UpgradeStep;
import io.faro.transport.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Has each host confirm that it can start the version of its step, before a command changes the
 * plan. The command fails with {@code UNAVAILABLE} until all have answered, so the client's retries
 * wait for them, and a refused command changes nothing.
 */
public final class Preflight {
  /** Answers that no retry has asked for in this time belong to an abandoned command. */
  private static final long ANSWER_RETENTION_MILLIS = 3_000;

  private static final int MAX_LISTED_REFUSALS = 3;

  /** Sends {@code check_version} to the process at an address. */
  public interface Checker {
    CompletableFuture<Empty> checkVersion(Address address, CheckVersionRequest request);
  }

  private record Check(String subject, Address address, long incarnation, String version) {}

  private final LeaderClock clock;
  private final ClusterState state;
  private final Membership membership;
  private final CoordinatorGroup group;
  private final Checker checker;

  /** Each completes with the failure of its call, if there is one. */
  private final Map<Check, CompletableFuture<Optional<RpcException>>> answers = new HashMap<>();

  private long lastUseMillis;

  public Preflight(
      LeaderClock clock,
      ClusterState state,
      Membership membership,
      CoordinatorGroup group,
      Checker checker) {
    this.clock = clock;
    this.state = state;
    this.membership = membership;
    this.group = group;
    this.checker = checker;
  }

  /** Returns if every running process that {@code steps} would restart has confirmed. */
  void confirmSteps(List<UpgradeStep> steps) {
    if (clock.getMillis() - lastUseMillis > ANSWER_RETENTION_MILLIS) {
      answers.values().removeIf(CompletableFuture::isDone);
    }
    lastUseMillis = clock.getMillis();
    List<String> refusals = new ArrayList<>();
    List<String> pending = new ArrayList<>();
    for (Check check : steps.stream().flatMap(step -> findCheck(step).stream()).toList()) {
      CompletableFuture<Optional<RpcException>> answer =
          answers.computeIfAbsent(check, this::startCheck);
      if (!answer.isDone()) {
        pending.add(check.subject() + " is checking version " + check.version());
        continue;
      }
      RpcException failure = answer.join().orElse(null);
      if (failure == null) {
        continue;
      }
      if (failure.getCode() == ErrorCode.ERROR_CODE_CONNECTION_FAILED) {
        answers.remove(check);
        pending.add(check.subject() + " cannot be reached: " + failure.getMessage());
      } else {
        refusals.add(check.subject() + ": " + failure.getError().getMessage());
      }
    }
    if (!pending.isEmpty()) {
      throw Checks.newUnavailableFailure(pending.get(0));
    }
    answers.clear();
    if (!refusals.isEmpty()) {
      throw Checks.newPreconditionFailure(
          "nothing was changed, because %d of the processes could not start again. %s"
              .formatted(
                  refusals.size(),
                  refusals.stream().limit(MAX_LISTED_REFUSALS).collect(Collectors.joining("; "))));
    }
  }

  private Optional<Check> findCheck(UpgradeStep step) {
    String version = FleetVersions.getExpectedVersion(step);
    if (step.getState() == StepState.STEP_STATE_DONE) {
      return Optional.empty();
    }
    if (step.getServerId() == 0) {
      return GroupAdministration.findMember(group.listMembers(), step.getName())
          .filter(
              member ->
                  GroupAdministration.isHealthy(member) && !member.getVersion().equals(version))
          .map(
              member ->
                  new Check(
                      "coordinator '" + step.getName() + "'",
                      Address.parse(member.getAddress()),
                      member.getIncarnation(),
                      version));
    }
    return Optional.ofNullable(state.findServer(step.getServerId()))
        .filter(server -> membership.isLive(server) && server.getDecommissionMapVersion() == 0)
        .filter(server -> !server.getRegistration().getVersion().equals(step.getTargetVersion()))
        .map(
            server ->
                new Check(
                    "server '" + step.getName() + "'",
                    Membership.getAddress(server),
                    server.getRegistration().getIncarnation(),
                    version));
  }

  private CompletableFuture<Optional<RpcException>> startCheck(Check check) {
    return checker
        .checkVersion(
            check.address(), CheckVersionRequest.newBuilder().setVersion(check.version()).build())
        .handle((response, failure) -> Optional.ofNullable(failure).map(RpcException::from));
  }
}
