package io.faro.testing.history;

import io.faro.core.Durability;
import io.faro.testing.history.Event.Fault;
import io.faro.testing.history.Event.Interval;
import io.faro.testing.history.Event.JobEvent;
import io.faro.testing.history.Event.JobStart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The events of one job, and all faults of the history. */
record JobHistory(JobStart start, List<JobEvent> events, List<Fault> faults) {
  /** Groups {@code history} by job. */
  static List<JobHistory> split(Collection<? extends Event> history) {
    List<Fault> faults = select(history, Fault.class);
    Map<String, List<JobEvent>> eventsByJob = new LinkedHashMap<>();
    for (JobEvent event : select(history, JobEvent.class)) {
      eventsByJob.computeIfAbsent(event.job(), job -> new ArrayList<>()).add(event);
    }
    List<JobHistory> jobs = new ArrayList<>();
    eventsByJob.forEach(
        (job, events) -> {
          List<JobStart> starts = select(events, JobStart.class);
          if (starts.size() != 1) {
            throw new IllegalArgumentException(
                "job " + job + " has " + starts.size() + " JobStart events; expected 1");
          }
          jobs.add(new JobHistory(starts.get(0), events, faults));
        });
    return jobs;
  }

  static <T extends Event> List<T> select(Collection<? extends Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  <T extends JobEvent> List<T> getEvents(Class<T> type) {
    return select(events, type);
  }

  Durability getDurability() {
    return start.durability();
  }

  List<Fault> findFaults(Interval time) {
    return faults.stream().filter(fault -> fault.time().overlaps(time)).toList();
  }

  /** Returns the faults that may have destroyed every copy of a block by {@code endMillis}. */
  List<Fault> findLossCauses(long endMillis) {
    return findFaults(getTimeSinceStart(endMillis)).stream()
        .filter(fault -> fault.impact().allowsLoss(getDurability()))
        .filter(fault -> fault.lastDamageMillis() >= start.timeMillis())
        .toList();
  }

  Interval getTimeSinceStart(long endMillis) {
    return new Interval(start.timeMillis(), endMillis);
  }
}
