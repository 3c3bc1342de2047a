/** The status page. */
package io.faro.coordinator.page;
