/** Passes the cached runs of a stopping process to the next one, in shared memory. */
package io.faro.storage.handoff;
