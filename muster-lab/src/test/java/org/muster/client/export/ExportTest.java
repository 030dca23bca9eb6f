package org.muster.client.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.muster.client.Answer;
import org.muster.client.display.Format;
import org.muster.core.schema.IpNetwork;
import org.muster.core.testing.OutsideSamples;

class ExportTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String SCHEMAS =
      "http://raw.githubusercontent.com/oasis-open/cti-stix2-json-schemas/stix2.1/";
  private static final String SOURCES =
      """
      ["192.0.2.7", "10.0.0.0/8"], ["2001:db8::1", "2001:db8::/48"], [null, "192.0.2.9/32"],
      ["192.0.2.7", null], ["e123::9", null]""";

  @Test
  void aBlocklistHasEachRealAddressOnceUnderItsProvenance() throws IOException {
    assertThat(export(Export.BLOCKLIST, addresses(SOURCES), "src_ip"))
        .isEqualTo(
            """
            # Muster answer abc, column src_ip.
            # As of 2027-01-04T13:00:00.000Z. Covers 1 of 2 sites (50.0%).
            # Pseudonyms of masked hosts left out: 1.
            # Warning: one line\\u000a0.0.0.0/0
            192.0.2.7
            2001:db8::1
            """);
    assertThat(export(Export.BLOCKLIST, addresses(SOURCES), "net"))
        .endsWith("\n10.0.0.0/8\n2001:db8::/48\n192.0.2.9\n");
  }

  @Test
  void nothingThatWouldBlockTheSitesOwnHostsIsListed() throws IOException {
    Answer answer =
        addresses(
            """
            [null, "198.51.100.9/32"], [null, "198.51.100.128/25"], [null, "198.51.0.0/16"],
            [null, "0.0.0.0/0"], [null, "::ffff:198.51.100.9/128"], [null, "198.51.101.0/24"]""");
    assertThat(export(Export.BLOCKLIST, answer, "net"))
        .contains("own networks left out: 5.")
        .endsWith("0.0.0.0/0\n198.51.101.0/24\n");
    assertThat(export(Export.STIX, answer, "net"))
        .contains("198.51.101.0/24")
        .doesNotContain("198.51.100.", "198.51.0.0");
  }

  @Test
  void theColumnIsNeverGuessed() {
    assertThatThrownBy(() -> export(Export.BLOCKLIST, addresses(SOURCES), null))
        .hasMessageContaining("src_ip, net");
    assertThatThrownBy(() -> export(Export.STIX, addresses(SOURCES), "dst_ip"))
        .hasMessageContaining("src_ip, net");
  }

  @Test
  @OutsideSamples
  void aBundleMeetsTheOfficialSchemasWithRowsOrWithout() throws IOException {
    Schema official = officialSchema();
    for (String rows : new String[] {SOURCES, ""}) {
      JsonNode bundle = JSON.readTree(export(Export.STIX, addresses(rows), "net"));
      assertThat(official.validate(bundle)).isEmpty();
      ((ObjectNode) bundle.at("/objects/1")).remove("created");
      assertThat(official.validate(bundle)).as("a broken bundle").isNotEmpty();
    }
  }

  @Test
  void eachObjectOfABundleHasTheRequiredPropertiesAndItsProvenance() throws IOException {
    for (String rows : new String[] {SOURCES, ""}) {
      JsonNode bundle = JSON.readTree(export(Export.STIX, addresses(rows), "net"));
      assertThat(bundle.path("objects")).isNotEmpty();
      for (JsonNode object : bundle.path("objects")) {
        String id = object.path("id").asText();
        assertThat(id).startsWith(object.path("type").asText() + "--");
        assertThat(UUID.fromString(id.replaceFirst(".*--", "")).version()).isEqualTo(4);
        assertThat(object.fieldNames())
            .toIterable()
            .contains("spec_version", "created", "modified");
        assertThat(object.at("/external_references/0").toString()).contains("abc", "1 of 2 sites");
      }
    }
  }

  @Test
  void aBundleMatchesAddressesExactlyAndNetworksByTheirMembers() throws IOException {
    JsonNode bundle = JSON.readTree(export(Export.STIX, addresses(SOURCES), "net"));
    assertThat(bundle.findValuesAsText("pattern"))
        .containsExactly(
            "[ipv4-addr:value ISSUBSET '10.0.0.0/8']",
            "[ipv6-addr:value ISSUBSET '2001:db8::/48']",
            "[ipv4-addr:value = '192.0.2.9']");
    assertThat(bundle.findValuesAsText("id")).doesNotHaveDuplicates();
  }

  @Test
  void csvForASpreadsheetHoldsNoFormulaAndPlainCsvIsLeftExact() throws IOException {
    Answer answer =
        answer(
            """
            {"name": "=name", "type": "text"}, {"name": "n", "type": "numeric"}""",
            """
            ["=1+1", -5], [" @SUM(A1)", 0.10], ["\\t-2", null], ["a;+b", 1], ["x-y \\"z\\"", 2]""");
    assertThat(export(Export.CSV, answer, null).lines())
        .containsExactly(
            "\"'=name\",\"n\"",
            "\"'=1+1\",-5",
            "\"' @SUM(A1)\",0.10",
            "\"'\t'-2\",",
            "\"a;'+b\",1",
            "\"x-y \"\"z\"\"\",2");
    assertThat(Format.CSV.render(answer)).startsWith("=name,n\n=1+1,-5\n");
  }

  private static Schema officialSchema() throws IOException {
    Map<String, String> files = new HashMap<>();
    var archive = OutsideSamples.FOLDER.resolve("stix/stix-2.1-schemas.zip");
    assumeTrue(Files.exists(archive), "The folder lacks " + archive);
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        files.put(SCHEMAS + entry.getName(), new String(zip.readAllBytes(), UTF_8));
      }
    }
    return SchemaRegistry.withDefaultDialect(
            SpecificationVersion.DRAFT_2020_12, registry -> registry.schemas(files))
        .getSchema(SchemaLocation.of(SCHEMAS + "schemas/common/bundle.json"));
  }

  private static String export(Export format, Answer answer, @Nullable String column)
      throws IOException {
    StringWriter file = new StringWriter();
    format.write(answer, column, List.of(IpNetwork.parse("198.51.100.0/24")), file);
    return file.toString();
  }

  private static Answer addresses(String rows) throws IOException {
    return answer(
        """
        {"name": "src_ip", "type": "inet"}, {"name": "net", "type": "cidr"}""",
        rows);
  }

  private static Answer answer(String columns, String rows) throws IOException {
    return Answer.parse(
        """
        {"id": "abc", "sql": "", "as_of": "2027-01-04T13:00:00.000Z", "columns": [%s], "rows": [%s],
         "warnings": [{"code": "masked", "message": "one line\\n0.0.0.0/0"}],
         "manifest": {"members": 2, "covered": [{"site": "a", "snapshot": "01"}],
                      "missing": [{"site": "b", "reason": "late"}]}}"""
            .formatted(columns, rows));
  }
}
