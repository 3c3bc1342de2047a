package io.faro.coordinator.membership;

import io.faro.coordinator.proto.ServerRecord;
import io.faro.coordinator.state.Checks;
import io.faro.core.Address;
import io.faro.transport.proto.FormerMemberEntry;
import io.faro.transport.proto.RegisterServerRequest;
import java.util.List;

/**
 * Decides whether a process may succeed the registered one of its name. A server id denotes one
 * history of data directories: others take it over only at the same address or from a dead server,
 * and the previous ones do not take it back.
 */
final class SuccessionCheck {
  private SuccessionCheck() {}

  /**
   * Throws unless {@code request} may start an incarnation of {@code server}.
   *
   * @param replaced the result of {@link #hasReplacedDirectories}
   * @param mayRun whether the registered process may still be serving
   * @param unheard whether it has sent no heartbeat since this leader accepted its registration
   */
  static void checkSuccession(
      ServerRecord server,
      RegisterServerRequest request,
      boolean replaced,
      boolean mayRun,
      boolean unheard) {
    String name = Membership.getName(server);
    Address address = Membership.getAddress(server);
    Address newAddress = Address.parse(request.getAddress()).withIpAddress(request.getIpAddress());
    // The delayed registration of a crashed process displaces the one that runs at its address.
    boolean displaced = unheard && request.getConfirmedIncarnation() && newAddress.equals(address);
    if ((isEarlierProcess(server, request) && !displaced)
        || (replaced && !newAddress.equals(address))) {
      throw Checks.newRemovalFailure(
          "a later process has registered as server '%s' at %s".formatted(name, address));
    }
    boolean moved = !newAddress.toString().equals(address.toString());
    if (mayRun && (moved || replaced)) {
      throw Checks.newUnavailableFailure(
          "a server named '%s' is running at %s; names must be unique".formatted(name, address));
    }
    if (moved && request.getServerId() == 0 && !server.getDead()) {
      throw Checks.newUnavailableFailure(
          "the server named '%s' at %s is not dead and may return with its data; to replace it now, run 'faro server remove --force %s'"
              .formatted(name, address, name));
    }
  }

  /** Returns whether {@code request} has recovered the planned stop of the registered process. */
  static boolean isCleanStart(ServerRecord server, RegisterServerRequest request) {
    RegisterServerRequest registered = server.getRegistration();
    long exitToken = registered.getIncarnation();
    long lastDrainToken = exitToken + registered.getResumeCount() + 1 + server.getLossCount();
    return request.getRecoveredIncarnation() == exitToken
        || request.getRecoveredIncarnation() == lastDrainToken;
  }

  /** Only a later process can have raised the repair epoch beyond the map of an earlier one. */
  private static boolean isEarlierProcess(ServerRecord server, RegisterServerRequest request) {
    return request.getIncarnation() == server.getPreviousIncarnation()
        || (request.getConfirmedIncarnation()
            && request.getConfirmedMapVersion() < server.getMember().getRepairEpoch());
  }

  /**
   * Returns whether other data directories have taken the id of those of {@code request}. If they
   * have no saved map, as after a version before 0.2.1, they are the current ones if they are from
   * the last planned stop or at the current address. Otherwise they are not if the current ones
   * have a map, or if they are at the address of a replaced server.
   */
  static boolean hasReplacedDirectories(
      ServerRecord server, RegisterServerRequest request, List<FormerMemberEntry> formerMembers) {
    if (request.getConfirmedMapVersion() != 0) {
      return request.getConfirmedMapVersion() < server.getReplacementMapVersion();
    }
    String address = Address.parse(request.getAddress()).toString();
    return !isCleanStart(server, request)
        && !address.equals(server.getMember().getAddress())
        && (lacksMapOfSuccessor(server, request)
            || formerMembers.stream()
                .map(FormerMemberEntry::getMember)
                .anyMatch(
                    member ->
                        member.getServerId() == request.getServerId()
                            && member.getAddress().equals(address)));
  }

  /** A process before 0.2.1 reports no map even on the successor's directories. */
  private static boolean lacksMapOfSuccessor(ServerRecord server, RegisterServerRequest request) {
    return request.getServerId() != 0
        && request.hasMapSaved()
        && server.getReplacementMapVersion() != 0
        && server.getRegistration().getMapSaved();
  }
}
