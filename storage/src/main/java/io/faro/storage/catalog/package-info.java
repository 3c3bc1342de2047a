/** The metadata of a store: its shuffles, groups and runs, and the segments that hold them. */
package io.faro.storage.catalog;
