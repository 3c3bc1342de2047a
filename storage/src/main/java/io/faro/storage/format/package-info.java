/** The encodings of segments, indexes, checkpoints and identity files. See docs/formats.md. */
package io.faro.storage.format;
