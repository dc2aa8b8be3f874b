<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.fairbuzz</groupId>
    <artifactId>fairbuzz-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>fairbuzz-simulation</artifactId>
  <description>Tests only: the deterministic simulation of the core and the player client.</description>

  <properties>
    <jar.skipIfEmpty>true</jar.skipIfEmpty>
    <!-- The install plugin fails on a module without a JAR. -->
    <maven.install.skip>true</maven.install.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.fairbuzz</groupId>
      <artifactId>fairbuzz-core</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.fairbuzz</groupId>
      <artifactId>fairbuzz-loadtest</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
