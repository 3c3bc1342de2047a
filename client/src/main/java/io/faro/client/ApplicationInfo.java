package io.faro.client;

import io.faro.core.Durability;

/**
 * What the coordinators record of an application.
 *
 * @param externalId the engine's own id, such as the Spark application id
 * @param durability {@code DISK} if any of its shuffles has it, so that upgrades space their waves
 */
public record ApplicationInfo(String name, String user, String externalId, Durability durability) {}
