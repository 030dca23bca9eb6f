package org.muster.sql.fuzz;

import static java.util.Collections.nCopies;
import static java.util.regex.Matcher.quoteReplacement;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/**
 * Questions of {@link LongRuns}, with conditions in every place where an expression can stand. Many
 * of the conditions are true or false for NULL, and many test one column twice. The texts are
 * {@link Template}s, in which {@code @} stands for a condition and {@code #} for a window of time.
 * Every question with a LIMIT orders its rows fully.
 */
final class ConditionQuestions {
  private static final Pattern CONDITION = Pattern.compile("@");
  private static final int DEPTH = 2;
  private static final String NULLABLE = "src_port¦dst_port¦duration_ms¦tcp_flags¦sampling";
  private static final String NUMBER = "«0¦1¦2¦22¦22¦53¦60¦443¦1000¦1500¦40000¦-1»";
  private static final String ORDER = "«=¦=¦<>¦<¦<=¦>¦>=»";
  private static final String DISTINCT = "IS «NOT ¦»DISTINCT FROM";
  private static final String TRUTH = "IS «NOT ¦»«TRUE¦FALSE¦UNKNOWN»";

  /** A statement hashes only its first few lists of this length. */
  private static final String LIST =
      """
      «COLUMN «NOT ¦»IN (NUMBER, NUMBER, «7¦NULL¦NULLABLE», 8, 445, 9)\
      ¦bytes::float8 «NOT ¦»IN (0.5, NUMBER, «7¦NULL», 8, 60, 9)\
      ¦direction «NOT ¦»IN ('a', 'b', «'c'¦NULL¦site», 'd', 'inbound', '')\
      ¦CASE WHEN reply THEN src_ip END «NOT ¦»IN ('9.9.9.9', '::1', «'::2'¦NULL¦dst_ip», '2001:db8::1', '203.0.113.7', '::')»\
      """;

  private static final List<String> TESTS =
      lines(
          """
          COLUMN ORDER NUMBER
          COLUMN ORDER NUMBER
          NUMBER ORDER «bytes¦packets¦proto¦NULLABLE»
          «bytes¦packets¦proto» ORDER «NUMBER¦5000000000¦2.5»
          COLUMN ORDER «NULLABLE¦packets¦5000000000¦22.5¦NULL»
          COLUMN IS «NOT ¦»NULL
          LIST
          COLUMN UNLIKE «NUMBER¦NUMBER¦NULL¦NULLABLE»
          COLUMN «NOT ¦»BETWEEN NUMBER AND «NUMBER¦NULLABLE»
          COLUMN «NOT ¦»IN (NUMBER, «NUMBER¦NULL¦NULLABLE»«¦, 21, 22, 23, 24, 53»)
          «A=NULLABLE» «UNLIKE¦ORDER» NUMBER «OR¦OR¦AND» «A» «UNLIKE NUMBER¦ORDER NUMBER¦IS NULL»
          «A=NULLABLE» = «B=NULLABLE» OR («A» IS NULL AND «B» IS NULL)
          «A=NULLABLE» ORDER NUMBER AND «A» ORDER «B=NULLABLE» AND «B» ORDER NUMBER
          «coalesce¦nullif¦greatest¦least»(COLUMN, «NUMBER¦NULLABLE») ORDER NUMBER
          COLUMN «+ 1¦- 22¦* 0¦* -2¦/ 2¦% 2¦& 2¦::bigint¦::float8¦::numeric» «ORDER¦UNLIKE» NUMBER
          «reply¦NOT reply¦reply = false¦reply <> true¦reply IS NULL¦coalesce(reply, true)»
          reply TRUTH
          reply TRUTH OR reply «TRUTH¦= false¦= true»
          (reply TRUTH AND COLUMN = NUMBER) OR (reply TRUTH AND COLUMN = NUMBER)
          direction «ORDER¦UNLIKE» «'inbound'¦'internal'¦'in'¦''»
          direction «IS NULL¦LIKE 'in%'¦NOT LIKE '%'¦LIKE '%bound'¦~ '^i'¦NOT IN ('inbound', 'internal')»
          direction UNLIKE 'inbound' OR direction «=¦UNLIKE» 'outbound'
          «src_ip¦dst_ip» «=¦<>¦<¦UNLIKE» «'203.0.113.7'¦'2001:db8::1'¦dst_ip»
          «src_ip¦dst_ip» <<= «'203.0.0.0/16'¦'2001:db8::/32'¦'10.0.0.0/8'»
          «ts¦date_trunc('hour', ts)¦CASE WHEN reply THEN ts END» «ORDER¦UNLIKE» now() - INTERVAL '«1¦4¦8» hours'
          «true¦false¦NULL::boolean¦site = 'site-0000'¦site > 'site-0002'»
          """);

  private static final List<String> COMBINATIONS =
      lines(
          """
          @ AND @
          @ OR @
          @ OR @ OR @
          (@ AND @) OR (@ AND @)
          NOT @
          @ TRUTH
          @ «=¦<>¦UNLIKE» «@¦true¦false»
          CASE WHEN @ THEN @ «ELSE @ ¦»END
          coalesce(@, «@¦true¦false»)
          """);

  private static final List<String> QUESTIONS =
      lines(
          """
          SELECT site, count(*), sum(bytes) FROM flows WHERE # AND @ GROUP BY 1
          SELECT count(*), min(ts), max(COLUMN), count(COLUMN) FROM flows WHERE # AND @ AND @
          SELECT «reply¦direction¦dst_port¦src_ip», count(*), sum(packets) FROM flows WHERE # AND @ GROUP BY 1
          SELECT count(*) FROM flows WHERE # AND (src_ip = '203.0.113.7' «OR dst_ip = '203.0.113.7'¦») AND @
          SELECT @ AS a, @ AS b, count(*) FROM flows WHERE # GROUP BY 1, 2
          SELECT DISTINCT @ AS a, COLUMN AS b FROM flows WHERE # AND @
          SELECT count(*) FILTER (WHERE @) AS a, sum(COLUMN) FILTER (WHERE @) AS b, max(«src_ip¦direction¦ts») FILTER (WHERE @) AS c FROM flows WHERE #
          SELECT site, count(DISTINCT «COLUMN¦src_ip¦(reply, dst_port)») FILTER (WHERE @) AS a, string_agg(DISTINCT direction, ',' ORDER BY direction) FILTER (WHERE @) AS b FROM flows WHERE # GROUP BY 1
          SELECT site, bool_and(@), bool_or(@), count(@), sum(CASE WHEN @ THEN packets END) FROM flows WHERE # GROUP BY 1
          SELECT site, count(*) FROM flows WHERE # GROUP BY 1 HAVING bool_or(@) TRUTH OR max(COLUMN) UNLIKE NUMBER
          SELECT sum(n) FROM (SELECT site, KEYS, max(ts) AS ts, count(*) AS n FROM flows WHERE # GROUP BY site, KEYS) g WHERE @
          SELECT v.n, count(*), count(f.ts) FROM (VALUES (22), (53), (1), (NULL)) v (n) «¦LEFT» JOIN (SELECT * FROM flows WHERE #) f ON v.n = COLUMN AND @ GROUP BY 1
          SELECT v.n, count(*) FROM (SELECT * FROM flows WHERE #) f «LEFT¦FULL» JOIN (VALUES (22), (53), (7)) v (n) ON v.n = COLUMN AND @ WHERE @ GROUP BY 1
          SELECT n FROM (VALUES (22), (53), (1), (NULL)) v (n) WHERE «NOT ¦»EXISTS (SELECT FROM flows WHERE # AND COLUMN «=¦IS NOT DISTINCT FROM» n AND @)
          SELECT n, n «NOT ¦»IN (SELECT COLUMN FROM flows WHERE # AND @) AS found FROM (VALUES (22), (1), (NULL)) v (n)
          SELECT count(*) FROM flows WHERE # AND (@ OR COLUMN IN (SELECT max(COLUMN) FROM flows WHERE # AND @ GROUP BY site))
          SELECT @ AS a, COLUMN AS b, ts, site FROM flows WHERE # AND @ ORDER BY 1 WAY, 2 WAY, 3, 4 LIMIT 7
          SELECT «COLUMN¦direction¦reply¦ts» AS a, ts AS b, site FROM flows WHERE # AND @ ORDER BY 1 WAY, 2, 3 LIMIT 7 «¦OFFSET 130000»
          SELECT count(*), min(ts) FROM (SELECT * FROM flows WHERE # ORDER BY COLUMN WAY, ts, site LIMIT 3000) f WHERE @
          SELECT a, max(n) FROM (SELECT @ AS a, count(*) FILTER (WHERE @) OVER (PARTITION BY site, @) AS n FROM flows WHERE # AND packets <= 2 AND @) w GROUP BY 1
          SELECT count(*) FROM (SELECT *, row_number() OVER (PARTITION BY site, COLUMN ORDER BY @, ts) AS r FROM flows WHERE #) w WHERE r <= 3 AND @
          SELECT a, count(*) FROM (SELECT @ AS a FROM flows WHERE # AND @ UNION ALL SELECT reply FROM flows WHERE # AND @) u WHERE a TRUTH GROUP BY 1
          SELECT site, MANY_LISTS FROM flows WHERE # GROUP BY 1
          SELECT COLUMN AS a FROM flows WHERE # AND @ «EXCEPT¦INTERSECT¦UNION» SELECT COLUMN FROM flows WHERE # AND @
          """);

  private final Random random;

  private ConditionQuestions(int seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  static QueryGenerator.Generated generate(int seed) {
    ConditionQuestions questions = new ConditionQuestions(seed);
    String window =
        questions.fill(
            "«true¦true¦ts >= now() - INTERVAL '«15 minutes¦2 hours¦6 hours¦500 minutes»'»");
    String template = QUESTIONS.get(seed % QUESTIONS.size());
    String sql = questions.withConditions(template.replace("#", window), DEPTH);
    return new QueryGenerator.Generated(sql, template.contains("LIMIT 7"));
  }

  private String withConditions(String template, int depth) {
    return CONDITION.matcher(fill(template)).replaceAll(_ -> quoteReplacement(condition(depth)));
  }

  private String condition(int depth) {
    List<String> forms = depth == 0 || random.nextBoolean() ? TESTS : COMBINATIONS;
    return "(" + withConditions(forms.get(random.nextInt(forms.size())), depth - 1) + ")";
  }

  private String fill(String template) {
    return Template.fill(
        template
            .replace(
                "MANY_LISTS", String.join(", ", nCopies(16, "sum(coalesce((LIST)::int, 1000))")))
            .replace("LIST", LIST)
            .replace("COLUMN", "«NULLABLE»")
            .replace("NULLABLE", NULLABLE)
            .replace("NUMBER", NUMBER)
            .replaceAll("ORDER(?! BY)", ORDER)
            .replace("UNLIKE", DISTINCT)
            .replace("TRUTH", TRUTH)
            .replace("WAY", "«ASC¦DESC» «¦NULLS FIRST¦NULLS LAST»")
            .replace("KEYS", LongRuns.COLUMNS),
        random);
  }

  private static List<String> lines(String text) {
    return text.lines().toList();
  }
}
