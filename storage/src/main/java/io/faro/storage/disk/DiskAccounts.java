package io.faro.storage.disk;

import static java.util.Objects.requireNonNull;

import io.faro.core.ShuffleKey;
import io.faro.core.TenantTable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The waiting steps of one disk, and who has used it recently. The tenant with the least usage for
 * its weight goes next. Within it, the reads and each kind of write take turns in the same way.
 * Among the reads, an application's and a shuffle's backlog counts as usage too, so small ones end
 * first. Both decay, so nothing starves, and idle time earns only a bounded burst.
 *
 * <p>Reads and group commits are <i>foreground</i> steps: a request waits for them. A tenant or an
 * application is <i>light</i> beside another if its foreground usage is under half of the other's
 * usage. Its foreground steps then go first. They are still charged, so its write-behind or the
 * larger readers repay them, and the shares hold. See journal/tenant-isolation.md. Not thread-safe.
 */
final class DiskAccounts {
  /** Usage decays by a factor of e in this time. */
  private static final double DECAY_NANOS = 2e9;

  /** After this many decay times, the amounts are rescaled and idle accounts are dropped. */
  private static final int RESCALE_EXPONENT = 4;

  private static final int NEGLIGIBLE_BYTES = 1 << 10;

  /** A step has precedence over a running one whose account has this many times its usage. */
  private static final int PRECEDENCE_FACTOR = 4;

  /**
   * A tenant with only deferrable writes counts as having this many times its usage. So they do not
   * use up the lead of its next small job.
   */
  private static final int DEFERRAL_FACTOR = 4;

  /** Tenants whose usage differs by less than this factor count as even. */
  private static final double EVEN_USAGE_FACTOR = 1.05;

  /** An account is light beside one whose usage is this many times its foreground usage. */
  private static final int LIGHT_USAGE_FACTOR = 2;

  /** The key of a tenant's account for reads. Those for writes have a {@link WriteKind}. */
  private static final Object READS = "reads";

  /** A tenant, its reads or a kind of its writes, an application, or a shuffle. */
  private static final class Account {
    final @Nullable Account parent;
    final Map<Object, Account> children = new HashMap<>();
    final Set<Account> waitingChildren = new LinkedHashSet<>();
    final Deque<Step> waitingSteps = new ArrayDeque<>(1);
    double weight = 1;

    /** The cost of the started and of the waiting steps, in units of {@link #scale}. */
    double usage;

    double backlog;

    /** The part of {@link #usage} that foreground steps have caused. */
    double foregroundUsage;

    /** The backlog without decay. */
    long waitingBytes;

    Account(@Nullable Account parent) {
      this.parent = parent;
    }

    Account getChild(Object key) {
      return children.computeIfAbsent(key, ignored -> new Account(this));
    }

    boolean isWaiting() {
      return !waitingSteps.isEmpty() || !waitingChildren.isEmpty();
    }

    double getWeightedUsage() {
      return usage / weight;
    }

    double getDemand() {
      return usage + backlog;
    }

    /** A high weight does not count, or its foreground steps would starve its write-behind. */
    boolean isLightBeside(Account other) {
      return !equals(other)
          && LIGHT_USAGE_FACTOR * foregroundUsage * Math.max(1, other.weight / weight)
              < other.usage;
    }
  }

  /** One task for a thread of the disk. */
  static final class Step {
    final Runnable task;
    final boolean writing;
    final long costBytes;
    private final boolean foreground;
    private final Account tenant;
    private final Account leaf;

    /** For a write, the application whose blocks it writes. */
    private final @Nullable Account application;

    private double backlog;

    private Step(
        Runnable task,
        boolean writing,
        boolean foreground,
        long costBytes,
        Account tenant,
        Account leaf,
        @Nullable Account application) {
      this.task = task;
      this.writing = writing;
      this.foreground = foreground;
      this.costBytes = costBytes;
      this.tenant = tenant;
      this.leaf = leaf;
      this.application = application;
    }

    /** Returns whether this step's tenant has had more than its share beside that of another. */
    boolean isAheadOf(Step other) {
      return tenant.getWeightedUsage() > EVEN_USAGE_FACTOR * other.tenant.getWeightedUsage();
    }

    /**
     * Returns whether this is a foreground step, and {@code other} is its tenant's write-behind or
     * belongs to a tenant or application beside which its own is light.
     */
    boolean isMoreUrgentThan(Step other) {
      if (!foreground) {
        return false;
      }
      if (!tenant.equals(other.tenant)) {
        return tenant.isLightBeside(other.tenant);
      }
      return !other.foreground
          || (application != null
              && other.application != null
              && application.isLightBeside(other.application));
    }
  }

  private final TenantTable tenants;
  private final Account root = new Account(null);

  /** It competes as a tenant does. */
  private final Account server = root.getChild("server");

  private long epochNanos;

  /** The value of a byte that is charged now. Its growth is the decay of all earlier charges. */
  private double scale = 1;

  DiskAccounts(TenantTable tenants, long nowNanos) {
    this.tenants = tenants;
    this.epochNanos = nowNanos;
  }

  void advanceTime(long nowNanos) {
    double exponent = (nowNanos - epochNanos) / DECAY_NANOS;
    if (exponent >= RESCALE_EXPONENT) {
      rescale(root, StrictMath.exp(-exponent));
      epochNanos = nowNanos;
      exponent = 0;
    }
    scale = StrictMath.exp(exponent);
  }

  /** A {@code continuation} precedes the other waiting reads of its shuffle. */
  void addRead(ShuffleKey shuffle, long costBytes, boolean continuation, Runnable task) {
    Account tenant = getTenant(tenants.getTenantId(shuffle.applicationId()));
    Account application = tenant.getChild(READS).getChild(shuffle.applicationId());
    Account leaf = application.getChild(shuffle.shuffleId());
    addStep(new Step(task, false, true, costBytes, tenant, leaf, application), continuation);
  }

  void addWrite(
      WriteLane lane, WritePriority priority, long applicationId, long costBytes, Runnable task) {
    Account tenant = priority.chargedToServer ? server : getTenant(lane.tenantId());
    Account leaf = tenant.getChild(lane.kind());
    leaf.weight = priority.weight;
    Account application =
        priority.chargedToServer ? null : tenant.getChild(READS).getChild(applicationId);
    boolean foreground = lane.kind().isGroupCommit();
    addStep(new Step(task, true, foreground, costBytes, tenant, leaf, application), false);
  }

  /** Returns the step that should start next, of those that may, or null. */
  @Nullable Step findNextStep(boolean mayRead, boolean mayWrite) {
    if (server.isWaiting()) {
      updateServerWeight();
    }
    Step next = null;
    double nextUsage = Double.POSITIVE_INFINITY;
    for (Account tenant : root.waitingChildren) {
      double usage = tenant.getWeightedUsage() * (isDeferrable(tenant) ? DEFERRAL_FACTOR : 1);
      Step step =
          isLightTenant(tenant)
              ? findNextStep(tenant, mayRead, mayWrite, /* mayWriteBehind= */ false)
              : null;
      if (step != null) {
        usage = Math.min(usage, LIGHT_USAGE_FACTOR * tenant.foregroundUsage / tenant.weight);
      } else if (usage < nextUsage) {
        step = findNextStep(tenant, mayRead, mayWrite, /* mayWriteBehind= */ true);
      }
      if (step != null && usage < nextUsage) {
        next = step;
        nextUsage = usage;
      }
    }
    return next != null && next.tenant.equals(server) && mayRead ? findSmallRead(next) : next;
  }

  /**
   * Returns a read of an application far within its share, or else {@code serverStep}. Such a read
   * does not wait for the server's writes because its tenant's other applications use the disk.
   */
  private Step findSmallRead(Step serverStep) {
    for (Account tenant : root.waitingChildren) {
      Step step =
          findNextStep(
              tenant, /* mayRead= */ true, /* mayWrite= */ false, /* mayWriteBehind= */ false);
      if (step != null && hasPrecedence(step, serverStep)) {
        return step;
      }
    }
    return serverStep;
  }

  /** Removes the result of {@link #findNextStep}, and charges its cost. */
  void startStep(Step step) {
    step.leaf.waitingSteps.remove();
    double cost = step.costBytes * scale;
    double foregroundCost = step.foreground ? cost : 0;
    for (Account account = step.leaf; account.parent != null; account = account.parent) {
      account.usage += cost;
      account.foregroundUsage += foregroundCost;
      account.backlog -= step.backlog;
      account.waitingBytes -= step.costBytes;
      if (!account.isWaiting()) {
        account.backlog = 0;
        account.parent.waitingChildren.remove(account);
      }
    }
    if (step.writing && step.application != null) {
      step.application.usage += cost;
      step.application.foregroundUsage += foregroundCost;
    }
  }

  /** Returns whether the waiting {@code step} need not wait for the end of {@code running}. */
  boolean hasPrecedence(Step step, Step running) {
    double cost = step.costBytes * scale;
    if (!step.writing && running.tenant.equals(server)) {
      double usage = extrapolateReadUsage(requireNonNull(step.application));
      return PRECEDENCE_FACTOR * Math.min(usage, step.tenant.usage + cost) / step.tenant.weight
          < server.getWeightedUsage();
    }
    if (!step.tenant.equals(running.tenant)) {
      return PRECEDENCE_FACTOR * (step.tenant.usage + cost) / step.tenant.weight
          < running.tenant.getWeightedUsage();
    }
    if (step.writing) {
      Account lane = running.writing ? running.leaf : running.tenant.getChild(READS);
      return PRECEDENCE_FACTOR * (step.leaf.usage + cost) / step.leaf.weight
          < lane.getWeightedUsage();
    }
    Account application = requireNonNull(step.application);
    return running.writing
        ? PRECEDENCE_FACTOR * extrapolateReadUsage(application) < running.leaf.getWeightedUsage()
        : PRECEDENCE_FACTOR * (application.usage + cost)
            < requireNonNull(running.application).usage;
  }

  /**
   * Returns the foreground usage of a tenant's other waiting readers, if each were like this one.
   */
  private double extrapolateReadUsage(Account application) {
    int otherCount = requireNonNull(application.parent).waitingChildren.size() - 1;
    return (application.foregroundUsage + application.waitingBytes * scale)
        * Math.max(1, otherCount);
  }

  private boolean isLightTenant(Account tenant) {
    for (Account other : root.children.values()) {
      if (!other.equals(server) && tenant.isLightBeside(other)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it would be light beside a waiting reader even if all others were like it. */
  private boolean isLightReader(Account application) {
    double lightUsage = LIGHT_USAGE_FACTOR * extrapolateReadUsage(application);
    for (Account other : requireNonNull(application.parent).waitingChildren) {
      if (!other.equals(application) && lightUsage < other.usage) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDeferrable(Account tenant) {
    return tenant.waitingChildren.size() == 1
        && tenant.waitingChildren.iterator().next().weight == WritePriority.DEFERRABLE.weight;
  }

  private Account getTenant(long tenantId) {
    Account tenant = root.getChild(tenantId);
    tenant.weight = tenants.getWeight(tenantId);
    return tenant;
  }

  private void addStep(Step step, boolean first) {
    step.backlog = step.costBytes * scale;
    if (first) {
      step.leaf.waitingSteps.addFirst(step);
    } else {
      step.leaf.waitingSteps.addLast(step);
    }
    for (Account account = step.leaf; account.parent != null; account = account.parent) {
      account.backlog += step.backlog;
      account.waitingBytes += step.costBytes;
      account.parent.waitingChildren.add(account);
    }
  }

  private void updateServerWeight() {
    double tenantWeight = 0;
    for (Account tenant : root.waitingChildren) {
      tenantWeight += tenant.equals(server) ? 0 : tenant.weight;
    }
    double factor = 0;
    for (Account lane : server.waitingChildren) {
      factor = Math.max(factor, lane.weight);
    }
    server.weight = Math.max(1, tenantWeight) * factor;
  }

  private @Nullable Step findNextStep(
      Account tenant, boolean mayRead, boolean mayWrite, boolean mayWriteBehind) {
    Step next = null;
    double nextUsage = Double.POSITIVE_INFINITY;
    for (Account lane : tenant.waitingChildren) {
      boolean writing = !lane.waitingSteps.isEmpty();
      boolean mayStart =
          writing
              ? mayWrite && (mayWriteBehind || lane.waitingSteps.element().foreground)
              : mayRead;
      if (!mayStart) {
        continue;
      }
      Account leaf = lane;
      double usage = lane.getWeightedUsage();
      if (!writing) {
        Account application = findLeastDemand(lane);
        leaf = findLeastDemand(application);
        usage /= isLightReader(application) ? LIGHT_USAGE_FACTOR : 1;
        // An application far within its share does not wait for writes because of others' reads.
        usage = Math.min(usage, 2 * extrapolateReadUsage(application));
      }
      if (usage < nextUsage) {
        next = leaf.waitingSteps.element();
        nextUsage = usage;
      }
    }
    return next;
  }

  private static Account findLeastDemand(Account parent) {
    Account least = null;
    for (Account child : parent.waitingChildren) {
      if (least == null || child.getDemand() < least.getDemand()) {
        least = child;
      }
    }
    return requireNonNull(least);
  }

  /** Returns whether {@code account} may be dropped. */
  private boolean rescale(Account account, double factor) {
    account.usage *= factor;
    account.foregroundUsage *= factor;
    account.backlog *= factor;
    account.waitingSteps.forEach(step -> step.backlog *= factor);
    account.children.values().removeIf(child -> rescale(child, factor) && !child.equals(server));
    return account.usage < NEGLIGIBLE_BYTES && account.children.isEmpty() && !account.isWaiting();
  }
}
