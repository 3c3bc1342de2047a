/** The options of a coordinator, and the settings that the leader logic takes from them. */
package io.faro.coordinator.config;
