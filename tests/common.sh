# Sourced by the simulator's scripts: compiles it against a copy of the current build.

source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/common.sh"
build_if_changed

work_directory=$(mktemp -d "${TMPDIR:-/tmp}/weir.XXXXXX")
trap 'rm -rf "$work_directory"' EXIT
cp -r "$weir_root/weir-cli/target/lib" "$weir_root/weir-testing/target/classes" "$work_directory"
printf 'handlers=java.util.logging.ConsoleHandler\n.level=%s\n' "${SIMULATION_LOG_LEVEL:-OFF}" >"$work_directory/logging.properties"
# The sink-matching scenario needs the classes of weir-testing, and JUnit and AssertJ, the test libraries of every module.
run_maven -q -N dependency:build-classpath -Dmdep.outputFile="$work_directory/test-class-path" >&2
class_path="$work_directory/classes:$work_directory/lib/*:$(<"$work_directory/test-class-path")"
"$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$class_path" -d "$work_directory/classes" \
  -sourcepath "$weir_root/tests/src/test/java" "$weir_root/tests/src/test/java/io/weir/simulation/SeedRunner.java"

# run_seeds CLASS_DIRECTORY FIRST_SEED SEED_COUNT MAX_FAILURE_COUNT, where the directory's classes take precedence.
run_seeds() {
  "$JAVA_HOME/bin/java" -ea -Xms2g -Xmx2g -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    --add-opens=java.base/{java.lang,jdk.internal.misc}=ALL-UNNAMED -Djava.io.tmpdir="$work_directory" -Djava.util.logging.config.file="$work_directory/logging.properties" \
    -cp "${1:+$1:}$class_path" io.weir.simulation.SeedRunner "${@:2}"
}
