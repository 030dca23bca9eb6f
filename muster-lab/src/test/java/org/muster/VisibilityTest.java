package org.muster;

import static com.tngtech.archunit.core.domain.JavaModifier.PUBLIC;
import static com.tngtech.archunit.core.domain.JavaModifier.SYNTHETIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaMethod;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No method is dead, and none is public without need. A test counts as a user. */
class VisibilityTest {
  private static final JavaClasses CODE = CompiledCode.importer().importPackages("org.muster");
  private static final Multimap<JavaMember, String> USING_PACKAGES = usingPackages();

  @Test
  void everyMethodIsUsed() {
    assertThat(
            methods()
                .filter(method -> !USING_PACKAGES.containsKey(method))
                .map(JavaMethod::getFullName))
        .isEmpty();
  }

  @Test
  void everyPublicMethodIsUsedByAnotherPackage() {
    assertThat(
            methods()
                .filter(
                    method ->
                        method.getModifiers().contains(PUBLIC) && !method.getOwner().isInterface())
                .filter(
                    method ->
                        USING_PACKAGES.get(method).stream()
                            .allMatch(method.getOwner().getPackageName()::equals))
                .map(JavaMethod::getFullName))
        .isEmpty();
  }

  /** Those that we wrote, and that only a call in our own code can reach. */
  private static Stream<JavaMethod> methods() {
    return CODE.stream()
        .filter(VisibilityTest::isWrittenByHand)
        .flatMap(type -> type.getMethods().stream())
        .filter(method -> !isCalledFromElsewhere(method) && !overrides(method));
  }

  private static boolean isWrittenByHand(JavaClass type) {
    String file = type.getName().replaceAll("\\$.*", "").replace('.', '/') + ".java";
    String module = "muster-" + file.replaceAll("org/muster/(\\w+).*", "$1");
    return Files.exists(Path.of(module, "src/main/java", file));
  }

  /** By the runtime, picocli or Jackson, or made by the compiler. */
  private static boolean isCalledFromElsewhere(JavaMethod method) {
    JavaClass owner = method.getOwner();
    return method.getModifiers().contains(SYNTHETIC)
        || method.getName().equals("main")
        || !method.getAnnotations().isEmpty()
        || (owner.isEnum() && method.getName().matches("values|valueOf"))
        || (owner.isRecord()
            && method.getParameters().isEmpty()
            && owner.tryGetField(method.getName()).isPresent());
  }

  private static boolean overrides(JavaMethod method) {
    JavaClass owner = method.getOwner();
    return Streams.concat(
            owner.getAllRawSuperclasses().stream(), owner.getAllRawInterfaces().stream())
        .flatMap(parent -> parent.getMethods().stream())
        .anyMatch(
            other ->
                other.getName().equals(method.getName())
                    && other.getParameters().size() == method.getParameters().size());
  }

  private static Multimap<JavaMember, String> usingPackages() {
    Multimap<JavaMember, String> users = HashMultimap.create();
    for (JavaClass user : CODE) {
      for (JavaAccess<?> access : user.getAccessesFromSelf()) {
        access
            .getTarget()
            .resolveMember()
            .ifPresent(used -> users.put(used, user.getPackageName()));
      }
    }
    return users;
  }
}
