package org.muster.client.lists;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
      ip,tlp~192.0.2.1,green~192.0.2.2,Red => RED
      ip;TLP level~192.0.2.1;amber => AMBER
      ip,tlp~192.0.2.1,AMBER + STRICT => RED
      source.ip,extra.tlp~192.0.2.1,amber => AMBER
      ip,tlp~192.0.2.1,white~bad.example,red => RED
      ~# ip,tlp,family~192.0.2.1,amber,heron => AMBER
      ~# indicator   tlp~192.0.2.1   amber => AMBER
      ip | tlp~192.0.2.1 | red => RED
      ~# **TLP**: RED~192.0.2.1 => RED
      ~# TLP:\u00a0RED~192.0.2.1 => RED
      ~# TLP\uff1aAMBER\u2013STRICT~192.0.2.1 => RED
      ~# <b>TLP</b>:&nbsp;<font color=x>RED</font>~192.0.2.1 => RED
      ~# Traffic Light Protocol (v2.0): Amber~192.0.2.1 => AMBER
      ~# export_tlp_red_2027~192.0.2.1 => RED
      {"objects": [{"type": "ipv4-addr", "value": "192.0.2.1", "x": {"tlp_2_0": "amber"}}]} => AMBER
      Indicators,,~ip,tlp,kind~192.0.2.1,red,c2 => RED
      Heron;;~;;~IP;TLP;Kind~192.0.2.1;Amber;c2 => AMBER
      ~# ip,tlp~# Copyright Example, Inc~192.0.2.1,red => RED
      ~# TLPv2: AMBER~192.0.2.1 => AMBER
      ~# TLP:GREEN/AMBER~192.0.2.1 => AMBER
      {"objects": [{"type": "ipv4-addr", "value": "192.0.2.1", "tlpLevel": "red"}]} => RED
      ~# See https://www.first.org/tlp/~192.0.2.1 # poses as Red Hat => null
      ~# Heron, TLP:GREEN~192.0.2.1,red team => null
      tlp.example~192.0.2.1~red.example => null
      ip,tlp,severity~192.0.2.1,green,red => null
      ip,family~192.0.2.1,Amber~192.0.2.2,red => null
      ~# TLP:GREEN, from the red team~192.0.2.1 red => null
      ~# TLP:CLEAR~192.0.2.1 # RedLine => null
      """)
  void aRestrictionIsFoundAsToolsAndPeopleWriteIt(String lines, String label) {
    assertThat(String.valueOf(IndicatorFile.parse(lines.replace('~', '\n')).table().tlp()))
        .isEqualTo(label);
  }
}
