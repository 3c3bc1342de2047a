/** Locates and fetches: index searches, and block reads from the buffer or a segment. */
package io.faro.storage.read;
