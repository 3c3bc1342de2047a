/** Admission, storage and forwarding of pushed blocks. */
package io.faro.server.push;
