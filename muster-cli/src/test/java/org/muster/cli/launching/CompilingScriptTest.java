package org.muster.cli.launching;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilingScriptTest {
  @Test
  void listsTheClassesThenEachMethodAndLastThoseToOptimiseInTheirOrder() {
    String log =
        """
        7 Initializing 'a/One'(no method) (0x0000000801) by thread "main"
        Installing method (1) a.One.<init>(I)V
        Installing method (3) a.One.sum([J)J
        8 Initializing 'a/One$$Lambda+0x0000000802'(no method) (0x0000000802) by thread "main"
        Installing method (1) a.One$$Lambda/0x0000000802.run()V
        9 Initializing 'a/One$Two' (0x0000000803) by thread "main"
        Installing method (3) a.One$Two.stillProfiled()V
        Installing method (4) a.One.sum([J)J
        Installing method (4) a.One$Two.busy()V
        Installing method (4) a.One.max([J)J
        Installing method (1) a.One.lambda$name$0(La/One$Two;)Z
        """;
    assertThat(CompilingScript.from(log, log.indexOf("Installing method (4) a.One$Two")))
        .containsExactly(
            "a.One",
            "a.One$Two",
            "a.One$Two 2 busy()V",
            "a.One 2 max([J)J sum([J)J",
            "a.One 1 <init>(I)V lambda$name$0(La/One$Two;)Z",
            "a.One$Two 1 stillProfiled()V",
            "a.One$Two 4 busy()V",
            "a.One 4 max([J)J",
            "a.One 4 sum([J)J");
  }

  @Test
  void theKernelsAreOptimisedFirstEvenIfTheStartRanThem() {
    String start = "Installing method (4) org.muster.engine.kernels.Sums.of([J)J\n";
    String work = "Installing method (3) a.One.rare()V\nInstalling method (4) a.One.busy()V\n";
    assertThat(CompilingScript.from(start + work, start.length()))
        .endsWith("org.muster.engine.kernels.Sums 4 of([J)J", "a.One 1 rare()V", "a.One 4 busy()V");
  }
}
