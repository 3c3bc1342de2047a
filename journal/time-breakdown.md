# Where the time of an upgrade goes

## Question

On 400 servers at the peak load, with reads after 120 s, how is the duration of an upgrade divided among flushing, starting and
waiting, which servers end each wave, and why? One machine holds about 20 servers at this load, and so one server in each wave: it
shows neither the tail of a wave of 20 nor the effect of a condition that any of 400 servers can raise. No earlier run on 400 servers
held the peak with long-lived data, or sampled the phases.
