package io.faro.server;

/**
 * The end of a planned stop.
 *
 * @param targetVersion the version that the next start must use; empty for the same one
 * @param refusal why the cluster no longer accepts this server; empty if it may restart
 */
public record Termination(String targetVersion, String refusal) {}
