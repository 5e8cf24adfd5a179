import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/** Connects with 30 class loaders in turn, and prints the first UnsatisfiedLinkError. Argument: the jar. */
public class ClassLoaderJobs {
  public static void main(String[] arguments) throws Exception {
    URL[] classPath = {Path.of(arguments[0]).toUri().toURL()};
    for (int index = 0; index < 30; ++index) {
      try (URLClassLoader loader = new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
        ((AutoCloseable) loader.loadClass("coblob.Client").getMethod("connect").invoke(null)).close();
      } catch (InvocationTargetException error) {
        if (index == 0 || !(error.getCause() instanceof UnsatisfiedLinkError)) throw error;
        System.out.println("class loader " + index + ": " + error.getCause());
        return;
      }
      System.gc();
    }
  }
}
