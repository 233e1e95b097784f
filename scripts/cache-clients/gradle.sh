# shellcheck shell=bash
# The test of Gradle, for scripts/test-cache-clients. Its build needs no plugin or dependency, and publishes no scan.

install_gradle() { install_packages cache-clients/gradle gradle=9.3.1; }

# build_with_gradle EXPECTED_LINE
build_with_gradle() {
  rm -rf build
  gradle --no-daemon --no-scan --console=plain --build-cache copyInput 2>&1 | tee ../gradle.log
  grep -qFx "$1" ../gradle.log
  expect_failure grep 'remote build cache' ../gradle.log
  cmp input build/output
}

test_gradle() {
  export JAVA_HOME=$cache_directory/cache-clients/gradle/lib/jvm GRADLE_USER_HOME=$PWD/home
  export CACHE_URL=${endpoints[3]}/v1/files/cache/gradle/ CACHE_TOKEN
  CACHE_TOKEN=$(create_token cache/gradle/ | tr : .)
  mkdir project
  cd project
  cat >settings.gradle <<'END'
buildCache {
    local { enabled = false }
    remote(HttpBuildCache) {
        def (id, secret) = System.getenv('CACHE_TOKEN').tokenize('.')
        url = System.getenv('CACHE_URL')
        credentials { username = id; password = secret }
        push = true
        allowInsecureProtocol = true
    }
}
END
  cat >build.gradle <<'END'
tasks.register('copyInput') {
    def (source, target) = [file('input'), file('build/output')]
    inputs.file(source)
    outputs.file(target)
    outputs.cacheIf { true }
    doLast { target.bytes = source.bytes }
}
END
  head -c $((3 << 20)) /dev/urandom >input
  build_with_gradle '> Task :copyInput'
  build_with_gradle '> Task :copyInput FROM-CACHE'
  dedupvol retention set cache/gradle/ --max-size 1MiB
  wait_until has_empty_output dedupvol ls cache/gradle/
  build_with_gradle '> Task :copyInput'
}
