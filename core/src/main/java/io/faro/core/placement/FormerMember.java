package io.faro.core.placement;

/**
 * A server that was removed, or replaced at another address. Its process may still run.
 *
 * @param member its last entry in the cluster map
 * @param mapVersion the version of the first map without it
 * @param nextApplicationId the applications from this id on never had it in their map
 */
public record FormerMember(Member member, long mapVersion, long nextApplicationId) {}
