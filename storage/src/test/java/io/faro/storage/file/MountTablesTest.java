package io.faro.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTablesTest {
  @TempDir Path root;
  private Path disk;
  private String escapedDisk;
  private MountTables tables;

  @BeforeEach
  void createMountPoint() throws IOException {
    disk = Files.createDirectory(root.toRealPath().resolve("ssd 1"));
    escapedDisk = disk.toString().replace(" ", "\\040");
    tables = new MountTables(root.resolve("mounts"), root.resolve("fstab"));
  }

  @Test
  void findsAConfiguredMountUntilItIsMounted() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link"), disk);
    Files.writeString(
        tables.configuredFile(),
        "/dev/a / ext4 defaults\n\nLABEL=b\t" + escapedDisk + "/  xfs nofail 0 2\n");

    assertThat(tables.findAbsentMount(disk)).isEqualTo(disk);
    assertThat(tables.findAbsentMount(link.resolve("absent/faro"))).isEqualTo(disk);
    assertThat(tables.findAbsentMount(root)).isNull();

    Files.writeString(tables.mountedFile(), "/dev/b " + escapedDisk + " xfs rw 0 0\n");

    assertThat(tables.findMountPoint(link)).isEqualTo(disk);
    assertThat(tables.findAbsentMount(link.resolve("absent/faro"))).isNull();
  }

  @Test
  void expectsNoMountOfACommentOrOfNoauto() throws IOException {
    assertThat(tables.findAbsentMount(disk)).isNull();
    Files.writeString(
        tables.configuredFile(),
        "#/dev/a %s xfs defaults\n/dev/b %s xfs ro,noauto\nmalformed\n/dev/c /\\q\n"
            .formatted(escapedDisk, escapedDisk));

    assertThat(tables.findAbsentMount(disk)).isNull();
  }

  @Test
  void followsSymbolicLinksInConfiguredMountPoints() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link"), disk.getFileName());
    Path danglingLink = Files.createSymbolicLink(root.resolve("dangling"), Path.of("link/../ssd2"));
    Path cycle = Files.createSymbolicLink(root.resolve("cycle"), Path.of("cycle"));
    Files.writeString(
        tables.configuredFile(),
        "/dev/a %s xfs\n/dev/b %s xfs\n/dev/c %s xfs\n/dev/d none swap\n"
            .formatted(link, danglingLink, cycle));

    assertThat(tables.findAbsentMount(disk.resolve("faro"))).isEqualTo(disk);
    assertThat(tables.findAbsentMount(link.resolve("faro"))).isEqualTo(disk);
    assertThat(tables.findAbsentMount(danglingLink)).isEqualTo(disk.resolveSibling("ssd2"));

    Files.writeString(tables.mountedFile(), "/dev/a " + escapedDisk + " xfs rw 0 0\n");
    assertThat(tables.findAbsentMount(link.resolve("faro"))).isNull();
  }
}
