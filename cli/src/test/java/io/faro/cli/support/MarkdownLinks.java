package io.faro.cli.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the relative links of the manual. */
public final class MarkdownLinks {
  private static final Pattern LINK = Pattern.compile("]\\(([^):#]*)(?:#([^)]*))?\\)");

  private MarkdownLinks() {}

  /** Returns the links in {@code root} and its {@code docs} whose file or heading is missing. */
  public static List<String> findBrokenLinks(Path root) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    try (Stream<Path> topLevelFiles = Files.list(root);
        Stream<Path> manualFiles = Files.list(root.resolve("docs"))) {
      Stream<Path> files = Stream.concat(topLevelFiles, manualFiles);
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
          Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
          if (Files.notExists(target)
              || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
            brokenLinks.add(page + ": " + link.group());
          }
        }
      }
    }
    return brokenLinks;
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.replaceAll("[^\\w -]", "").strip().replace(' ', '-'))
        .map(anchor -> anchor.toLowerCase(Locale.ROOT))
        .toList();
  }
}
