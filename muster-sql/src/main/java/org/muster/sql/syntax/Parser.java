package org.muster.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Interruption;

/** Parses one SELECT. Safe to share between threads. */
public final class Parser {
  /** Room for a list of 10,000 IPv6 indicators with a label each. */
  private static final int MAX_CHARACTERS = 1 << 20;

  /** Measured: between 750 and 1,600, depending on the kind of node. */
  private static final long BYTES_OF_A_NODE = 1200;

  private static final long BYTES_OF_A_LEXEME = 100;

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final int LONGEST_OPERATOR = 63;

  private static final String SERIALIZE =
      "SELECT json_serialize_sql(?::VARCHAR, skip_null := true)";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** One empty database serves the whole process, and lasts as long. */
  private static final DuckDBConnection DATABASE = open();

  /** Preparing the statement takes longer than parsing with it does, so one is kept. */
  private static final AtomicReference<@Nullable PreparedStatement> SPARE = new AtomicReference<>();

  private Parser() {}

  /**
   * The statement's query node.
   *
   * @param reserve is given about how many bytes of heap the tree will take, before it is built,
   *     and throws if they cannot be had
   */
  public static Syntax parse(String sql, LongConsumer reserve) {
    if (sql.length() > MAX_CHARACTERS) {
      throw new Rejection("the statement is longer than " + MAX_CHARACTERS + " characters");
    }
    if (sql.indexOf('\0') >= 0) {
      throw new Rejection("the statement holds a NUL character");
    }
    reserve.accept(Lexeme.split(sql).stream().mapToLong(each -> bytesFor(each, sql)).sum());
    rejectLongOperators(sql);
    // The parser gets half of a surrogate pair as a question mark, and counts its places by that.
    String plain = PlainSpelling.of(new String(sql.getBytes(UTF_8), UTF_8));
    SourceText source = SourceText.of(plain);
    reserve.accept(BYTES_OF_A_NODE * ParserCopies.count(source.text()));
    JsonNode reply = Keywords.parseAllowingNames(source.text(), Parser::serializeUnchanged);
    if (reply.path("error").asBoolean()) {
      throw rejection(plain, reply, source.restore(reply.path("error_message").asText()));
    }
    List<Syntax> statements = new Syntax(source.restore(reply), 0).children("statements");
    if (statements.size() != 1) {
      throw new Rejection("send exactly one SELECT statement");
    }
    return statements.getFirst().child("node");
  }

  /**
   * The parser reads the rest of a run of operator characters again for each token in it, and
   * nothing can stop it meanwhile. It is given no finished comment, where the same would hold.
   */
  private static void rejectLongOperators(String sql) {
    int run = 0;
    for (Lexeme lexeme : Lexeme.split(sql)) {
      int start = lexeme.start();
      if (lexeme.kind() == Lexeme.Kind.UNFINISHED && sql.startsWith("/*", start)) {
        throw new Rejection("unterminated /* comment", SourceText.offset(sql, start));
      }
      run =
          OPERATOR_CHARACTERS.indexOf(sql.charAt(start)) >= 0 && lexeme.kind() == Lexeme.Kind.SYMBOL
              ? run + 1
              : 0;
      if (run > LONGEST_OPERATOR) {
        throw new Rejection("operator too long", SourceText.offset(sql, start));
      }
    }
  }

  private static long bytesFor(Lexeme lexeme, String sql) {
    boolean makesNoNode =
        lexeme.kind() == Lexeme.Kind.BLANK || ",)]".indexOf(sql.charAt(lexeme.start())) >= 0;
    return makesNoNode ? BYTES_OF_A_LEXEME : BYTES_OF_A_NODE;
  }

  private static Rejection rejection(String sql, JsonNode reply, String message) {
    if (message.startsWith("Only SELECT")) {
      return new Rejection("only a read-only SELECT can be run");
    }
    return new Rejection(message, SourceText.offset(sql, Keywords.indexOfError(sql, reply)));
  }

  /**
   * Odd uses of $ can still make the parser take a quoted Unicode space for one that it should
   * replace. That shortens the text, so it shows in the position of a further statement.
   */
  private static JsonNode serializeUnchanged(String sql) {
    // In this order, the two trees are not held at once.
    boolean changed = PlainSpelling.hasUnicodeSpace(sql) && movesAFurtherStatement(sql);
    JsonNode reply = serialize(sql);
    if (changed && !reply.path("error").asBoolean()) {
      throw new Rejection(
          "a Unicode space in quotes cannot be read after this use of $; write the space as chr(n)");
    }
    return reply;
  }

  private static boolean movesAFurtherStatement(String sql) {
    String longer = sql + " ;select 0";
    JsonNode statements = serialize(longer).path("statements");
    JsonNode zero = statements.path(statements.size() - 1).at("/node/select_list/0");
    return LostDetails.offsetOf(zero) != SourceText.offset(longer, longer.length() - 1);
  }

  private static JsonNode serialize(String sql) {
    Interruption.check();

    try {
      return JSON.readTree(textOfTree(sql));
    } catch (JsonProcessingException e) {
      throw new Rejection("the statement is nested too deeply, or a number in it is too large");
    } catch (SQLException e) {
      throw new Rejection("the statement cannot be read: " + e.getMessage());
    }
  }

  private static String textOfTree(String sql) throws SQLException {
    PreparedStatement spare = SPARE.getAndSet(null);
    Connection connection = spare == null ? DATABASE.duplicate() : spare.getConnection();
    boolean isKept = false;
    try {
      PreparedStatement statement = spare == null ? prepare(connection) : spare;
      statement.setString(1, sql);
      String tree;
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        tree = result.getString(1);
      }
      // A statement may hold on to its last text and tree.
      isKept =
          sql.length() + tree.length() <= MAX_CHARACTERS && SPARE.compareAndSet(null, statement);
      return tree;
    } finally {
      if (!isKept) {
        connection.close();
      }
    }
  }

  /** One call of a function needs no optimizer, and none runs where it gains nothing. */
  private static PreparedStatement prepare(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("PRAGMA disable_optimizer");
    }
    return connection.prepareStatement(SERIALIZE);
  }

  private static DuckDBConnection open() {
    Properties settings = new Properties();
    settings.setProperty("threads", "1");
    settings.setProperty("enable_external_access", "false");
    try {
      return DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB did not start", e);
    }
  }
}
