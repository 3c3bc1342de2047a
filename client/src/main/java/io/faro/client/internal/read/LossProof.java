package io.faro.client.internal.read;

import io.faro.client.ShuffleHandle;
import io.faro.client.internal.connection.ClientContext;
import io.faro.client.internal.connection.ServerTable;
import io.faro.core.placement.ClusterMap;
import io.faro.core.placement.GroupPlacement;
import io.faro.core.placement.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the blocks that a search lacks are lost. Confined to the client's loop.
 *
 * <p>One answer from each member is not enough, because repair can copy a block to a server that
 * has already answered, and its source can then lose it. Either of two proofs excludes that:
 *
 * <ul>
 *   <li>Two passes over all members, in which no server was down or failed.
 *   <li>One answer from each member, which states the repair epoch that it had when the proof
 *       started. No member has then lost a block since, so none had the missing ones at the start.
 *       These answers may be any time apart, as during the waves of an upgrade.
 * </ul>
 *
 * <p>Both need members that a leader has confirmed, and that every removed server had stopped
 * before they started. A change of the members or of their repair epochs starts over.
 */
final class LossProof {
  private static final Duration FORMER_MEMBER_PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int PASSES_BEFORE_LOSS = 2;

  enum Verdict {
    /** A request of the proof is pending. */
    CHECKING,
    /** A member's answer is missing, or see {@link #getProblem}. */
    BLOCKED,
    /** The answers so far are void. */
    RESTART,
    /** Every member must be asked again. */
    NEXT_PASS,
    LOST
  }

  private final ClientContext context;
  private final ServerTable servers;
  private final ShuffleHandle handle;
  private final Runnable onChecked;
  private final long creationNanos;
  private final Set<Member> stoppedFormerMembers = new HashSet<>();

  /** The servers whose answer has stated their repair epoch in {@link #startMap}. */
  private final Map<GroupPlacement, Set<Integer>> unchangedServerIds = new HashMap<>();

  private @Nullable ClusterMap handleMap;
  private ClusterMap startMap;
  private long startNanos;
  private int startEpoch;
  private int cleanPassCount;
  private boolean passInterrupted;

  /** The search epoch of the last pass after which the map was requested from all servers. */
  private int refreshedEpoch = -1;

  private int passEpoch;
  private boolean checking;
  private boolean outdated;
  private long formerMemberNanos;
  private String problem = "not every server has been asked";

  /** {@code onChecked} runs when a verdict of {@link Verdict#CHECKING} has ended. */
  LossProof(ServerTable servers, ShuffleHandle handle, Runnable onChecked) {
    this.context = servers.getContext();
    this.servers = servers;
    this.handle = handle;
    this.onChecked = onChecked;
    this.creationNanos = context.getNanos();
    this.startMap = servers.getClusterMap();
  }

  /**
   * Starts a pass in the search epoch {@code epoch}. Only {@code repeats} keeps earlier answers.
   */
  void startPass(int epoch, boolean repeats) {
    passEpoch = epoch;
    if (!repeats) {
      startEpoch = epoch;
      startNanos = context.getNanos();
      startMap = servers.getClusterMap();
      unchangedServerIds.clear();
    }
  }

  /** Records that the pass has had to wait for a server, during which blocks may have moved. */
  void recordInterruption() {
    passInterrupted = true;
  }

  /** Records the answer of a call that has received all its pages. */
  void recordAnswer(LocateCall call) {
    Member member = startMap.findMember(call.link.getServerId());
    if (call.epoch >= startEpoch
        && !call.uncached
        && !call.incomplete
        && !call.hasRejectedBlocks
        && member != null
        && member.repairEpoch() == call.repairEpoch) {
      for (SearchTarget target : call.query.targets) {
        unchangedServerIds
            .computeIfAbsent(target.placement, key -> new HashSet<>())
            .add(member.serverId());
      }
    }
  }

  /** Records that no block is missing any more, so that a later loss needs its own proof. */
  void reset() {
    cleanPassCount = 0;
    stoppedFormerMembers.clear();
  }

  /** Returns whether the pass that has just ended counts. */
  boolean hasCleanPass() {
    return cleanPassCount > 0;
  }

  String getProblem() {
    return problem;
  }

  /**
   * Judges a search that has asked every available member for {@code targets}.
   *
   * @param passComplete whether the unavailable members have answered in this pass too
   */
  Verdict evaluate(List<SearchTarget> targets, boolean passComplete) {
    ClusterMap map = servers.getClusterMap();
    if (checking) {
      return Verdict.CHECKING;
    }
    if (outdated || !hasSameHolders(map)) {
      outdated = false;
      passInterrupted = false;
      cleanPassCount = 0;
      return Verdict.RESTART;
    }
    startMap = map;
    if (!map.listsEveryHolderSince(handle.getClusterMapVersion())) {
      problem = "the coordinators were recovered from a copy that may lack servers";
      return Verdict.BLOCKED;
    }
    List<Member> formerMembers = listFormerMembers(map);
    if (!stoppedFormerMembers.containsAll(formerMembers)) {
      return probeFormerMembers(formerMembers);
    }
    if (!passComplete) {
      return servers.getMaps().isConfirmedSince(startNanos)
              && targets.stream().allMatch(this::isAbsent)
          ? Verdict.LOST
          : Verdict.BLOCKED;
    }
    if (refreshedEpoch != passEpoch) {
      refreshedEpoch = passEpoch;
      checking = true;
      servers.getMaps().refreshFromAll(this::endCheck);
      return Verdict.CHECKING;
    }
    if (!servers.getMaps().isConfirmedSince(creationNanos)) {
      passInterrupted = true;
      problem = "no server has heard from a coordinator, so their cluster map may lack servers";
      return Verdict.BLOCKED;
    }
    cleanPassCount = passInterrupted ? 0 : cleanPassCount + 1;
    passInterrupted = false;
    return cleanPassCount >= PASSES_BEFORE_LOSS ? Verdict.LOST : Verdict.NEXT_PASS;
  }

  /** The level 0 target of the same streams covers a target of another level. */
  private boolean isAbsent(SearchTarget target) {
    return target.placement.splitLevel() > 0
        || unchangedServerIds.getOrDefault(target.placement, Set.of()).size()
            == startMap.getMembers().size();
  }

  private Verdict probeFormerMembers(List<Member> formerMembers) {
    if (!context.hasElapsed(formerMemberNanos, FORMER_MEMBER_PROBE_INTERVAL)) {
      return Verdict.BLOCKED;
    }
    checking = true;
    servers
        .getFormerMemberProbe()
        .findRunning(
            formerMembers.stream()
                .filter(member -> !stoppedFormerMembers.contains(member))
                .toList(),
            running -> {
              if (running.isPresent()) {
                formerMemberNanos = context.getNanos();
                problem =
                    "the removed %s still runs, and may have blocks to copy"
                        .formatted(running.get().describe());
              } else {
                // Their last copies may have arrived behind the answers so far.
                stoppedFormerMembers.addAll(formerMembers);
                outdated = true;
              }
              endCheck();
            });
    return Verdict.CHECKING;
  }

  private void endCheck() {
    checking = false;
    onChecked.run();
  }

  private boolean hasSameHolders(ClusterMap map) {
    return map.getVersion() == startMap.getVersion()
        || (listRepairEpochs(map).equals(listRepairEpochs(startMap))
            && listFormerMembers(map).equals(listFormerMembers(startMap)));
  }

  private List<Member> listFormerMembers(ClusterMap map) {
    handleMap = handleMap == null ? handle.decodeClusterMap() : handleMap;
    return map.listFormerMembersSince(handleMap);
  }

  private static List<Map.Entry<Integer, Long>> listRepairEpochs(ClusterMap map) {
    return map.getMembers().stream()
        .map(member -> Map.entry(member.serverId(), member.repairEpoch()))
        .toList();
  }
}
