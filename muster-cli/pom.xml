<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.muster</groupId>
    <artifactId>muster</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>muster-cli</artifactId>
  <description>The muster program that is released.</description>

  <dependencies>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.muster</groupId>
      <artifactId>muster-peer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jline</groupId>
      <artifactId>jline</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>muster</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <outputDirectory>${program.folder}</outputDirectory>
          <archive>
            <manifest>
              <mainClass>org.muster.cli.Main</mainClass>
              <addClasspath>true</addClasspath>
              <classpathPrefix>lib/</classpathPrefix>
            </manifest>
            <manifestEntries>
              <Add-Opens>java.base/java.nio</Add-Opens>
              <Enable-Native-Access>ALL-UNNAMED</Enable-Native-Access>
            </manifestEntries>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <outputDirectory>${program.folder}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <excludeArtifactIds>duckdb_jdbc,bcprov-jdk18on,AmazonCorrettoCryptoProvider</excludeArtifactIds>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- From its jar, each process would unpack a private 61 MB copy of DuckDB's library, and
             leak it when killed. Lying beside the jar, one copy is mapped by all. -->
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.2.0</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals><goal>run</goal></goals>
            <configuration>
              <target>
                <condition property="platform" value="osx_universal"><os family="mac"/></condition>
                <condition property="platform" value="linux_arm64" else="linux_amd64"><os arch="aarch64"/></condition>
                <basename property="duckdb.jar" file="${org.duckdb:duckdb_jdbc:jar}"/>
                <unzip src="${org.duckdb:duckdb_jdbc:jar}" dest="${program.folder}/lib" overwrite="false">
                  <patternset includes="libduckdb_java.so_${platform}"/>
                </unzip>
                <zip destfile="${program.folder}/lib/${duckdb.jar}">
                  <zipfileset src="${org.duckdb:duckdb_jdbc:jar}" excludes="libduckdb_java.so_*"/>
                </zip>
                <!-- The JVM keeps no class of a signed jar in its startup cache, and hashes all that it
                     reads from one. It never asks who the signer is, so that protects nothing. -->
                <macrodef name="unsign">
                  <attribute name="jar"/>
                  <sequential>
                    <local name="unsigned.jar"/>
                    <basename property="unsigned.jar" file="@{jar}"/>
                    <jar destfile="${program.folder}/lib/${unsigned.jar}">
                      <manifest><attribute name="Multi-Release" value="true"/></manifest>
                      <zipfileset src="@{jar}" excludes="META-INF/*.SF,META-INF/*.RSA,META-INF/*.DSA,META-INF/MANIFEST.MF"/>
                    </jar>
                  </sequential>
                </macrodef>
                <unsign jar="${org.bouncycastle:bcprov-jdk18on:jar}"/>
                <unsign jar="${software.amazon.cryptools:AmazonCorrettoCryptoProvider:jar:linux-x86_64}"/>
                <basename property="picocli.jar" file="${info.picocli:picocli:jar}"/>
                <exec executable="${java.home}/bin/java" failonerror="true">
                  <arg value="--class-path=${info.picocli:picocli:jar}"/>
                  <arg file="${project.basedir}/src/main/build/ModerniseJar.java"/>
                  <arg file="${program.folder}/lib/${picocli.jar}"/>
                </exec>
                <java classname="org.muster.cli.packaging.StaticCalls" classpath="${project.build.outputDirectory}"
                      fork="true" failonerror="true">
                  <jvmarg value="-XX:TieredStopAtLevel=1"/>
                  <arg value="${program.folder}/lib"/>
                </java>
                <!-- PeerJvm gives these to a peer that has less than a core. -->
                <copy todir="${program.folder}/lib">
                  <fileset dir="${project.basedir}/src/main/jvm"/>
                </copy>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <!-- Other modules' test fixtures, which a build without tests does not make. -->
      <id>fixtures</id>
      <activation>
        <property><name>!maven.test.skip</name></property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>org.muster</groupId>
          <artifactId>muster-core</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
