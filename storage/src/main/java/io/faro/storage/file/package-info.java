/** The file operations of a store, as an interface that a simulation can implement. */
package io.faro.storage.file;
