package org.muster.peer.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.files.TextInput;
import org.muster.peer.api.Caller;
import org.muster.peer.api.Caller.Right;
import org.muster.peer.configuration.Ownership;
import org.muster.peer.configuration.SiteConfiguration;

/**
 * The file of a site's tokens other than the operator's. Each line holds the hash of one. The file
 * lies beside the site's key, so that the loss of the state folder neither locks analysts out nor
 * revives a revoked token.
 */
public record TokenFile(Path path) {
  static final String OPERATOR = "operator";

  private static final Pattern NAME = Pattern.compile("[\\p{Alnum}][\\p{Alnum}._@-]{0,63}");

  private static final String HEADING =
      "# Written by `muster token`: name, rights, made, SHA-256, and any limits.\n";

  /** One token, without its secret. */
  public record Entry(Caller caller, Instant made, String sha256, TokenLimits limits) {
    public String rights() {
      return caller.rights().stream()
          .sorted()
          .map(right -> Ascii.toLowerCase(right.name()))
          .collect(joining(","));
    }

    private String line() {
      return String.join(" ", caller.name(), rights(), made.toString(), sha256)
          + limits.words()
          + "\n";
    }
  }

  public static TokenFile of(SiteConfiguration site) {
    return new TokenFile(site.identity().key().resolveSibling(site.site() + ".tokens"));
  }

  public List<Entry> read() throws IOException {
    List<Entry> entries = new ArrayList<>();
    List<String> lines = Files.notExists(path) ? List.of() : TextInput.read(path).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      try {
        if (!line.isEmpty() && !line.startsWith("#")) {
          entries.add(parse(line));
        }
      } catch (IllegalArgumentException | DateTimeParseException e) {
        throw new IOException(path + ": line " + (index + 1) + " is damaged; remove it.", e);
      }
    }
    return entries;
  }

  /** Makes a token and returns it. Only its hash is stored. */
  public String add(String name, Set<Right> rights) throws IOException {
    return add(name, rights, TokenLimits.NONE);
  }

  public String add(String name, Set<Right> rights, TokenLimits limits) throws IOException {
    if (!NAME.matcher(name).matches() || name.equals(OPERATOR) || rights.isEmpty()) {
      throw new IOException(
          "A token needs a right, and a name other than 'operator' of letters, digits and ._@-");
    }
    if (rights.contains(Right.LOCAL) && !rights.contains(Right.ASK)) {
      throw new IOException("The right local needs the right ask. Give --rights ask,local.");
    }
    String token = Tokens.draw();
    Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    Entry entry = new Entry(new Caller(name, rights), now, Tokens.sha256(token), limits);
    edit(
        entries -> {
          if (entries.stream().anyMatch(named(name))) {
            throw new IOException(name + " already has a token. Revoke it first.");
          }
          entries.add(entry);
          write(entries);
        });
    return token;
  }

  public void revoke(String name) throws IOException {
    edit(
        entries -> {
          if (!entries.removeIf(named(name))) {
            throw new IOException("No token is named " + name + ". See `muster token list`.");
          }
          try {
            write(entries);
          } catch (IOException diskIsFull) {
            commentOut(name);
          }
        });
  }

  private interface Edit {
    void apply(List<Entry> entries) throws IOException;
  }

  /**
   * Edits the file under a lock. Without the lock, a concurrent addition could undo a revocation.
   */
  private void edit(Edit edit) throws IOException {
    Path lockFile = path.resolveSibling(path.getFileName() + ".lock");
    try (FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
        var _ = channel.lock()) {
      edit.apply(read());
      Ownership.inherit(lockFile);
    }
  }

  private void write(List<Entry> entries) throws IOException {
    String text = entries.stream().map(Entry::line).collect(joining("", HEADING, ""));
    Ownership.replace(path, ByteString.copyFromUtf8(text));
  }

  /** It changes one byte in place, which needs no room. */
  private void commentOut(String name) throws IOException {
    Matcher line =
        Pattern.compile("(?m)^\\h*" + Pattern.quote(name) + " ")
            .matcher(Files.readString(path, ISO_8859_1));
    try (FileChannel file = FileChannel.open(path, WRITE)) {
      while (line.find()) {
        file.write(ByteBuffer.wrap(new byte[] {'#'}), line.start());
      }
      file.force(true);
    }
    if (read().stream().anyMatch(named(name))) {
      throw new IOException("Cannot rewrite " + path + ", so the token still works. Make room.");
    }
  }

  private static Predicate<Entry> named(String name) {
    return entry -> entry.caller().name().equals(name);
  }

  private static Entry parse(String line) {
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
    if (words.size() < 4) {
      throw new IllegalArgumentException("A line has at least four words");
    }
    Set<Right> rights = EnumSet.noneOf(Right.class);
    for (String right : Splitter.on(',').split(words.get(1))) {
      rights.add(Right.valueOf(Ascii.toUpperCase(right)));
    }
    return new Entry(
        new Caller(words.get(0), rights),
        Instant.parse(words.get(2)),
        words.get(3),
        TokenLimits.parse(words.subList(4, words.size())));
  }
}
