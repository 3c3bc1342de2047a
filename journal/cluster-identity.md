# Binding clients and blocks to their cluster

## Problem

Every cluster issued application id 1 first, and a token is an HMAC of the id. Two silent wrong answers followed. A client that
used two clusters sent the second one's blocks to the first. And after all nodes were erased and initialized again with the same
key, an idle driver shared its id, token and block ids with a new application.

## Options

| Option | Problem |
|---|---|
| Derive the token from the cluster id too | Servers of 0.1.0 cannot verify it, so a rollback would fail the running jobs. New clusters would also have to refuse the old form, which needs a flag that servers know without a coordinator. |
| Put a hash of the cluster id in the upper bits of the application id | Ids get 19 digits, beyond what JSON consumers hold exactly, and a recovery can no longer continue them from the clock. |
| Name the cluster in the handshake | Built. It covers every cluster, but not clients of 0.1.0. |
| Start the ids at the time of the initialization | Built. It covers clients of 0.1.0 and the blocks' checksums, but not clusters that 0.1.0 initialized. |

Two clusters that 0.1.0 initialized with one key, used by a client of 0.1.0, remain indistinguishable. Servers also name their cluster
when they repair or forward, because a server that outlived its cluster would otherwise copy its blocks into the next one.

The handle carries the cluster id inside its member list, where clients of 0.1.0 ignore it. It is the first field, so a task reads it
without parsing the members.

The first two tests passed or failed on 0.1.0 for the wrong reason. With three servers the reads happened to select the right
copies, and the erased servers registered in another order, so that the check of the server id refused the old driver. Two servers
and a fixed order reproduce both wrong answers.

## A driver whose lease has expired

Readmitting the old id was rejected: servers remember ended ids, and may be deleting their data. The driver registers a new
application instead. A driver that resumes from a pause can start a job before its renewal has been answered, so `ensureRegistered`
first renews an overdue lease. It waits for that once in an outage of the coordinators, not once for each job.

A refusal by coordinators of another cluster does not end the application. One wrongly initialized coordinator would otherwise fail
jobs whose servers and data are intact.
