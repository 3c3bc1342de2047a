/** The lock, settings and counters that all parts of a store share. */
package io.faro.storage.context;
