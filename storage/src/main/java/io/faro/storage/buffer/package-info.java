/** Which runs are in memory: dirty runs, and flushed runs as a cache. */
package io.faro.storage.buffer;
