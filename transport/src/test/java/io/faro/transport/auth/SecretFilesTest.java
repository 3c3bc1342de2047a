package io.faro.transport.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
  @Test
  void readsACredentialAsAWindowsEditorSavesIt(@TempDir Path directory) throws IOException {
    String token = KeyRing.decode("k1:" + "A".repeat(43)).issue(Principal.of(Role.ADMIN)).encode();
    Path file = Files.writeString(directory.resolve("admin.credential"), "\uFEFF" + token + "\r\n");

    assertThat(SecretFiles.read(file, Credential::decode).encode()).isEqualTo(token);
  }
}
