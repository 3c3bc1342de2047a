package io.faro.client;

import org.junit.jupiter.api.BeforeEach;

/** The read tests against servers that list each block and ignore cancellations. */
class PreviousVersionReadTest extends ClientReadTest {
  @BeforeEach
  void startCoordinator() {
    startMapCoordinator();
  }

  @Override
  boolean hasPreviousVersionServers() {
    return true;
  }
}
