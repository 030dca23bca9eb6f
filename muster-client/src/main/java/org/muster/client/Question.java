package org.muster.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.client.lists.ListTable;

/**
 * SQL, the lists that it may read as tables, and the terms on which an answer is wanted.
 *
 * @param untilAsOf whether it reads no record that is dated after {@code asOf}
 * @param allChecked whether it refuses to read an earlier answer with unchecked steps
 */
public record Question(
    String sql,
    double minCoverage,
    Duration deadline,
    Optional<Instant> asOf,
    List<String> requiredSites,
    Optional<Duration> maxLag,
    Map<String, ListTable> tables,
    Addressees addressees,
    boolean untilAsOf,
    boolean allChecked) {
  /** Makes a question without lists. */
  public Question(
      String sql,
      double minCoverage,
      Duration deadline,
      Optional<Instant> asOf,
      List<String> requiredSites,
      Optional<Duration> maxLag) {
    this(
        sql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        Map.of(),
        new Addressees.All(),
        false,
        false);
  }

  /** Makes a question with the default terms. */
  public static Question of(String sql) {
    return new Question(
        sql, 0.9, Duration.ofSeconds(20), Optional.empty(), List.of(), Optional.empty());
  }

  public Question withSql(String newSql) {
    return new Question(
        newSql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        tables,
        addressees,
        untilAsOf,
        allChecked);
  }

  public Question withMinCoverage(double share) {
    return new Question(
        sql,
        share,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        tables,
        addressees,
        untilAsOf,
        allChecked);
  }

  public Question withDeadline(Duration limit) {
    return new Question(
        sql,
        minCoverage,
        limit,
        asOf,
        requiredSites,
        maxLag,
        tables,
        addressees,
        untilAsOf,
        allChecked);
  }

  public Question withAsOf(Instant instant) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        Optional.of(instant),
        requiredSites,
        maxLag,
        tables,
        addressees,
        untilAsOf,
        allChecked);
  }

  public Question withUntilAsOf(boolean until) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        tables,
        addressees,
        until,
        allChecked);
  }

  public Question withAllChecked(boolean all) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        tables,
        addressees,
        untilAsOf,
        all);
  }

  public Question withTables(Map<String, ListTable> lists) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        ImmutableMap.copyOf(lists),
        addressees,
        untilAsOf,
        allChecked);
  }

  public Question addressedTo(Addressees others) {
    return new Question(
        sql,
        minCoverage,
        deadline,
        asOf,
        requiredSites,
        maxLag,
        tables,
        others,
        untilAsOf,
        allChecked);
  }

  /**
   * That answer's question, over the logs until the same instant, for the sites that it lacks.
   *
   * @param members the names of the present ones, since a site that has left cannot be addressed
   */
  public Question forThoseMissingFrom(Answer earlier, Collection<String> members)
      throws IOException {
    List<String> missing =
        earlier.manifest().missing().stream()
            .map(Answer.Missing::site)
            .filter(members::contains)
            .toList();
    if (missing.isEmpty()) {
      throw new IOException(
          "No site is missing from that answer, of those that are still members.");
    }
    return withSql(earlier.sql())
        .withAsOf(Instant.parse(earlier.asOf()))
        .withUntilAsOf(true)
        .addressedTo(Addressees.Sites.named(missing));
  }

  String toJson() {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("sql", sql)
            .put("min_coverage", minCoverage)
            .put("deadline_ms", deadline.toMillis());
    requiredSites.forEach(body.putArray("require_sites")::add);
    asOf.ifPresent(instant -> body.put("as_of", instant.toString()));
    if (untilAsOf) {
      body.put("until_as_of", true);
    }
    if (allChecked) {
      body.put("checks", "all");
    }
    maxLag.ifPresent(lag -> body.put("max_lag_ms", lag.toMillis()));
    if (!tables.isEmpty()) {
      body.putPOJO("tables", tables);
    }
    switch (addressees) {
      case Addressees.All _ -> {}
      case Addressees.Sites sites -> body.set("sites", Json.MAPPER.valueToTree(sites));
      case Addressees.Local _ -> body.put("local", true);
    }
    return body.toString();
  }
}
