import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/**
 * Gives the classes of a jar the format of Java 8, with the same instructions. The JVM keeps no
 * class of Java 5 in a startup cache. The jar must also be on the class path.
 */
void main(String[] arguments) throws IOException {
  ClassTransform newer =
      (made, part) ->
          made.with(
              part instanceof ClassFileVersion
                  ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                  : part);
  ClassTransform withStackMaps = ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL);
  ClassFile format = ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
  try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
      Stream<Path> files = Files.walk(jar.getPath("/"))) {
    for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
      var old = format.parse(file);
      if (old.majorVersion() < ClassFile.JAVA_8_VERSION) {
        Files.write(file, format.transformClass(old, newer.andThen(withStackMaps)));
      }
    }
  }
}
