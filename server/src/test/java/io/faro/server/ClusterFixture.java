package io.faro.server;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty {@link TestCluster}. */
abstract class ClusterFixture {
  @TempDir Path directory;
  TestCluster cluster;
  FakeCoordinator coordinator;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    coordinator = cluster.coordinator;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }
}
