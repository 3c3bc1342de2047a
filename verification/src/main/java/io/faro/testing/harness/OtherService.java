package io.faro.testing.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A running shuffle service other than Faro, which only the engine knows how to reach. */
record OtherService(int serverCount, List<Long> serverPids, TemporaryDirectory scratchDirectory)
    implements ShuffleService {
  @Override
  public int getServerCount() {
    return serverCount;
  }

  @Override
  public Map<String, String> getClientProperties() {
    return new LinkedHashMap<>();
  }

  @Override
  public Path createScratchDirectory() throws IOException {
    return scratchDirectory.createSubdirectory();
  }

  @Override
  public List<Long> getServerPids() {
    return serverPids;
  }

  @Override
  public void close() {
    scratchDirectory.close();
  }
}
