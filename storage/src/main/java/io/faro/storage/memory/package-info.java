/** Off-heap pages, and the layout of one run in them. */
package io.faro.storage.memory;
