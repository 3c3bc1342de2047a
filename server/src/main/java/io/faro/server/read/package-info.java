/** Locating and fetching stored blocks. */
package io.faro.server.read;
