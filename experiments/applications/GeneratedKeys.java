import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Executes an INSERT alone and in a batch of 9, and prints each generated key. Arguments: JDBC URL, INSERT statement. */
public class GeneratedKeys {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0]);
                PreparedStatement insert = connection.prepareStatement(arguments[1], Statement.RETURN_GENERATED_KEYS)) {
            insert.executeUpdate();
            printKeys(insert);
            for (int index = 0; index < 9; index++) {
                insert.addBatch();
            }
            insert.executeBatch();
            printKeys(insert);
        }
    }

    private static void printKeys(Statement statement) throws SQLException {
        try (ResultSet keys = statement.getGeneratedKeys()) {
            while (keys.next()) {
                System.out.println(keys.getInt(1));
            }
        }
    }
}
