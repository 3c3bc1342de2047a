/** Which server keeps a block in memory, and the handoff of that role before a restart. */
package io.faro.server.cache;
