/**
 * The API of a block store. {@link io.faro.storage.LocalBlockStore} opens one and connects the
 * subpackages, which are internal.
 */
package io.faro.storage;
