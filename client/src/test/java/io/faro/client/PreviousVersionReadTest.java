package io.faro.client;

/** The read tests against servers that list each block and ignore cancellations. */
class PreviousVersionReadTest extends ClientReadTest {
  @Override
  boolean hasPreviousVersionServers() {
    return true;
  }
}
