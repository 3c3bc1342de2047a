<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.faro</groupId>
    <artifactId>faro-parent</artifactId>
    <version>${revision}</version>
  </parent>

  <artifactId>faro-testing</artifactId>
  <description>Simulation, history checker, fault tests and benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>io.faro</groupId>
      <artifactId>faro-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.faro</groupId>
      <artifactId>faro-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>
</project>
