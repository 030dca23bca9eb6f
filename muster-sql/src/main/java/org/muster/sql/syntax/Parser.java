package org.muster.sql.syntax;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.duckdb.DuckDBConnection;
import org.muster.core.runtime.Interruption;

/** Parses one SELECT. Safe to share between threads. */
public final class Parser {
  /** Room for a list of 10,000 IPv6 indicators with a label each. */
  private static final int MAX_CHARACTERS = 1 << 20;

  private static final String SERIALIZE =
      "SELECT json_serialize_sql(?::VARCHAR, skip_null := true)";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** One empty database serves the whole process, and lasts as long. */
  private static final DuckDBConnection DATABASE = open();

  private Parser() {}

  /** The statement's query node. */
  public static Syntax parse(String sql) {
    if (sql.length() > MAX_CHARACTERS) {
      throw new Rejection("the statement is longer than " + MAX_CHARACTERS + " characters");
    }
    if (sql.indexOf('\0') >= 0) {
      throw new Rejection("the statement holds a NUL character");
    }
    String plain = PlainSpelling.of(sql);
    SourceText source = SourceText.of(plain);
    ParserCopies.check(source.text());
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
    JsonNode reply = serialize(sql);
    if (PlainSpelling.hasUnicodeSpace(sql) && !reply.path("error").asBoolean()) {
      String longer = sql + " ;select 0";
      JsonNode statements = serialize(longer).path("statements");
      JsonNode zero = statements.path(statements.size() - 1).at("/node/select_list/0");
      if (LostDetails.offsetOf(zero) != SourceText.offset(longer, longer.length() - 1)) {
        throw new Rejection(
            "a Unicode space in quotes cannot be read after this use of $; write the space as chr(n)");
      }
    }
    return reply;
  }

  private static JsonNode serialize(String sql) {
    Interruption.check();

    try (Connection connection = DATABASE.duplicate();
        PreparedStatement statement = connection.prepareStatement(SERIALIZE)) {
      statement.setString(1, sql);
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        return JSON.readTree(result.getString(1));
      }
    } catch (JsonProcessingException e) {
      throw new Rejection("the statement is nested too deeply, or a number in it is too large");
    } catch (SQLException e) {
      throw new Rejection("the statement cannot be read: " + e.getMessage());
    }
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
