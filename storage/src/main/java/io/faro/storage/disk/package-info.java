/** The identity, health, free space and threads of each data directory. */
package io.faro.storage.disk;
