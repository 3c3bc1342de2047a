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

  <artifactId>faro-server</artifactId>
  <description>Push, fetch, flow control, drain and repair.</description>

  <dependencies>
    <dependency>
      <groupId>io.faro</groupId>
      <artifactId>faro-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.faro</groupId>
      <artifactId>faro-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
  </dependencies>
</project>
